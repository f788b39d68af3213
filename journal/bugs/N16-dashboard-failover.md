# N16: five setups in which a tab did not move signed in

**Found by.** A model that tested the dashboard.

| Trigger | Cause | Fix |
|---|---|---|
| Capitals in a host name; port 443 | `Origin` was compared with the node's URL as text. | The URL is normalized. |
| The tab's node was removed | Its URL had left the configuration. | The ticket names its issuer. |
| A clock 120 s ahead; a view that had failed for 15 minutes | The ticket's time limit | It has none. It needs the key and a valid token, like the cookie that it wraps. |
| Nodes added after the page loaded | The content security policy listed the nodes. | It lists the four paths of a probe, a move and a sign-out, on any HTTPS host. |

**Rejected.** Reloading the page when the nodes change: it would close dialogs, one of which shows a secret once.

**Cost.** A wider policy for connections and forms; that for scripts is unchanged. A stolen ticket with its key lasts as long as the token. Before, it could be exchanged for such a cookie within 15 minutes.

**Tests.** The last two of `tests/monitoring/test_dashboard_sessions.py`. The five cases of `failover_signs_out.py` exit 0.
