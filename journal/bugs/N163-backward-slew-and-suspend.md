# N163: a backward slew and a suspend in one downtime looked like a pause

**Found by** the model that fixed slews between two sensor processes, from its own code. In a unit test, a slew of -3 s and a
suspend of an hour left the next process's local clock 3 s behind.

**Cause.** A suspend counted only as far as the monotonic clock had gained on the raw one, to allow for systems whose raw clock
counts it too. That limit removed any backward slew.

**Fix.** Both sensors subtract the whole suspend. The limit was unnecessary: macOS, whose raw clock continues, measures no suspend.

**Tests.** Two cases of `test_slew_between_two_processes_is_excluded`, for the Python sensor. For the C sensor,
`test_backward_slew_is_excluded_although_the_downtime_had_a_suspend`. No machine was suspended.
