# The caveats and contradictions of 0.2.0's documents

A model that had not written the code listed 33 caveats (C) and 12 contradictions (Q). A caveat is a bug if, within the tolerated faults, it loses confirmed data, gives a silently wrong answer or lets a revoked credential work. These verdicts come from reading the documents and the bugs' journal files. Nothing was run for them.

## Bugs
| Caveat | Subject | Journal file |
|---|---|---|
| C4, in part | `lost` after a pause, or a reboot without link time | K16, L14 |
| C9 | Copied flash | K4 |
| C10, C24 | An earlier configuration, a revoked token and colliding grants after a rollback | K7, N20, K2 |
| C14, in part | A disk from a cluster of other nodes | K13 |
| C15, in part | A wrong link time | N21, K16 |
| C16, in part | States that change after a restore | K5 |
| C17, in part | A snapshot that looks like downtime | K6 |
| C20, in part | Events that overflow, or stay unsent after a rollback | K8, K1 |
| C21, in part | `link_unavailable` | K9 |
| C22, in part | Learning that began again after an absence | M3 |
| C29, C31, in part | Waits for a node that is gone | K14, H6 |
| C30, in part | Waits for a device that never comes | H2, H3 |

## Limits
| Caveat | Why it is no bug |
|---|---|
| C1, C7, the rest of C14 and C15 | More than a minority of disks or clocks is wrong, or the operator forced it. |
| C2 | The node starts as with an old disk, and recovers before it answers. |
| C3, C5, C19 | The operator asks for the deletion. |
| The rest of C4 | The readings were never acknowledged, and are reported as `lost`. |
| C6, C8 | They need the loss of every disk, or old firmware. |
| C11 | These routes must work without a majority. N20 covers their tokens. |
| C12 | The probability is within the requirement. |
| C13 | No block is decoded under other parameters; see K15. |
| The rest of C16 | Both readings are stored, and a query by address returns each. |
| The rest of C17 | Such a line has no known time. |
| C18 | The value is kept and marked, or the row says `undecoded`. `export` is consistent. |
| The rest of C20 | The receiver refused the event. It stays in the log, and the refusal is reported. |
| The rest of C21 and C22 | No promise covers them. A15's 5 s is a target; see K11. |
| C23 | Delivery is at least once, and ends at the broker. |
| C25 to C28 | They need a leaked key or access to a node's disk, or ask for a feature. |
| The rest of C29 to C31, and C32 | The wait or the failure is reported, and no answer is wrong. |
| C33 | Speed; see K10 to K12. |

## Contradictions
| Id | Resolution |
|---|---|
| Q1 | The promise is that no `lost` reading was acknowledged. `guarantees.md` and `api.md` now give every cause that the other pages do. |
| Q2 | Nothing overflows any more (K8). A refused event was delivered at least once, and `guarantees.md` names that case. |
| Q3 | K3 |
| Q4 | A flag is set afterwards, and affects no alarm. `alarms.md` now names the two causes of `invalid_value`. |
| Q5 | A query by address returns the other reading. |
| Q6 | A sample exists once the flash has it. The promise now says so. |
| Q7 | `devices.md` says which line of a pipe becomes a second's sample. Of two samples, the flash keeps the first. |
| Q8 | An alarm stays acknowledged, and the log has both acknowledgements; see M7. |
| Q9 | `tokens.md` lists all of an operator's rights. |
| Q10 | `scheduler.md` names the flash's limit. |
| Q11 | The four promises need no clock, and timestamps do. `guarantees.md` says both. |
| Q12 | The changelog means the routes that need a majority. The others are C11. |
