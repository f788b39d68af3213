# F10: time arguments were read as other times

**Found by.** A model that tested files and arguments.

**Symptom.** `2026-01-01+01:00` became 01:00 UTC, and Unix milliseconds a date in 1771.

**Cause.** `datetime.fromisoformat` takes any character after a date as the separator, and accepts
dates without hyphens.

**Fix.** `parse_time` first matches the form. It also refuses a local time that its zone skips or
repeats. The client refuses an integer beyond the year 9999 with a message.

**Cost.** Undocumented forms such as `20260101` and `2026-01-01T12` are refused.

**Tests.** `tests/delivery/test_times.py` failed before. The script exits 0.
