# N148: a sensor that starts in an outage misdates the samples before a pause

**Found by** a model that tested sensors' clocks. It stopped a sensor while its link worked, started it in a radio outage, and paused its machine for 30 s. The samples from the start to the pause were `ok`, and 30 s late, in Python and in C. Since [N123](N123-changed-flash-file-hid-a-pause.md)'s fix the C sensor also does so after a `touch` of its flash file, where they had been `lost`.

**Cause.** A verified reply clears the clock mark, and only a synchronized sensor creates one. After such a start there is no offset to compare with the next reply's.

**Open.** We have not tried a fix. One to try: keep the last verified offset for the same clock id. After a reboot nothing can show the pause. `test_pause_after_a_start_in_an_outage_shifts_no_timestamp` is expected to fail.
