# N13: a tab stayed signed in after a sign-out on another host

**Found by.** A model that tested the dashboard.

**Symptom.** One tab had moved to another host. *Sign out* in a tab on the first host left it with full rights.

**Cause.** Only the current host's cookies were deleted. The design assumed that one host has a key at a time, which a second sign-in breaks.

**Rejected.** Following only the destination cookie misses separate sign-ins. A `fetch` cannot delete another site's `SameSite=Strict` cookies. A replicated list of ended sessions needs a majority, and cannot link two sign-ins of one browser.

**Fix.** The tab probes the other hosts, and posts a form to `/sign-out` on each that answers, in turn. A ticket and the `Origin` keep other sites from doing so. Each host also stores the browser's time of the sign-out, which ends an older session that moves there later.

**Cost.** One page load per host, after up to 3 s of probing. The tab must stay open for that.

**Tests.** The sign-out tests of `tests/monitoring/test_dashboard_sessions.py`. All three cases of `sign_out_leaves_session.py` exit 0.

**Further cases.** A model that tested the fix stopped the visits in three ways.

| Case | Cause | Fix |
|---|---|---|
| The restarts after `rotate-radio-key` | The ticket's key came from the whole key file | A ticket has one part per radio key. Only the newest key authorizes an origin outside the configuration, since an earlier one may have leaked. |
| `https://localhost:PORT` | It was no configured origin | Loopback hosts are accepted on the nodes' ports. Taking the origin from `Host` was rejected: any viewer could get a ticket for another site. |
| The tab was closed while a silent node was probed | The first visit waited for every probe | Each page goes to the first host that answers, so silent hosts come last. |

The first two also refused a tab that moved. A host that refuses a ticket still stops the visits, because continuing would hide its session from the user. The last two tests of that file cover these cases.

**Hosts that are not visited.** A session stayed valid if its host was down, or the tab was closed at once. Only the nodes can end such a session, so the replicated list was reconsidered. An id that travels with the ticket misses separate sign-ins, and ending all sessions of the token would sign out a wall display that shares it. Two sign-ins are now linked by a hash of the token, the client's address and its `User-Agent`. A session has the number of that browser's earlier sign-outs, so no clock is involved. The tab first sends `keepalive` requests to its node and four others, each of which retries the commit until it has a majority.

The cost is one generation per sign-out, and that an identical browser with the same token and address is signed out too. The visits remain, for sessions with another token or address, and for a cluster without a majority. `test_sign_out_ends_a_session_on_a_host_that_it_does_not_visit` shows it.

The first attempt refused every session: the longer cookie needs one character of Base64 padding, and the decoder always appended two.

**What remains.** Two sign-ins with different tokens or client addresses, on hosts that share no cookie, give the nodes the same requests as two browsers do. Ending both would sign out other users, so only a visit can link them. Without a majority, a node that the browser and the other nodes cannot reach gets no message at all, and would have to refuse every session while it is cut off ([N20](N20-removed-node-accepts-token.md)).

**Proof.** In run 1, a browser signs in on host A while it reaches only A. It then changes networks, signs in on B while it reaches only B, and signs out there. In run 2, two browsers do one half each. Browsers partition their state by host, so all requests are equal in both runs, and the session on A ends in both or in neither. In run 2 it belongs to somebody else.

The proof does not cover a browser that reaches a majority of the hosts at each sign-in. It could leave an id on each of them, and any two majorities intersect. That was not built: every sign-in would take up to 21 page loads with 40 nodes, and stop at any host that fails meanwhile. `token revoke` ends all sessions.
