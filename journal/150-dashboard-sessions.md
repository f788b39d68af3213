# Signing out of a dead node

## Problem
*Sign out* asked the node to delete an `HttpOnly` cookie. With the node dead, the request failed, the failover began, and the page reopened on another node, signed in. Reading the code showed two more cases: after a failover the first host kept its cookie, and a second tab kept its ticket for 15 minutes.

## Options
Only the last was built.

| Option | Why not |
|---|---|
| Stop the failover after *Sign out* | The cookie is valid again when the node returns. |
| A replicated list of ended sessions | It needs a majority, and the browser may reach no node at all. |
| A "signed out" cookie that the node honours | The next person at the machine can delete it. |
| Encrypt the token cookie under a key in a cookie that scripts can delete | Chosen |

Deleting the key needs no network, and leaves nothing usable. A script that reads the key still cannot read the token. A ticket wraps the encrypted cookie, so it is useless without the key too. A failover deletes the key on the old host and posts it to the new one. Other tabs find the destination in local storage and follow without credentials.

The cost: a bookmark of the old host asks for the token again.

## The test
The former test ignored certificate errors, so it could not show that the probes and the form pass a real check. It now adds `ca.pem` to a new NSS database, and uses `localhost` and the machine's own name. Our first attempt gave two nodes the same port, since `cluster init` takes different names for different machines.
