# N150: a delayed command hid the readings of a scheduled device

Found by a model that tested the core. `retire-sensors` was dated 3 s before a scheduled replacement and waited 11 s for
etcd. The new device's readings were streamed meanwhile, and queries lacked them after the commit.

## Cause

An advanced installation becomes empty with `is_end_redated`, which keeps a spare's bench samples out of the series (N78).
That excluded its readings from the scheduled start on too. Whether that start had passed was checked only before the commit.

## Fix

A second check at the commit would only shorten the window, since the owner learns of the change later still. So the stored
data decides. The log entry of the advance has the scheduled start. If the device is stored beyond it, `resolve_preemption`
gives the installation an ordinary end, which keeps what was stored before the owner learned of it. Such an installation
gets a final end, so that an owner with a rolled-back configuration cannot make it begin afterwards.

## Cost

If it has begun, its device also provides the seconds between the command's time and the scheduled start that the old
device has not stored. They are fewer than the command's delay.

## Tests

`tests/delivery/test_preempted_start.py`. The finder's script passes, and so does its control.

## Second find: a reassigned flash hid them again

Found by a model that tested the fix. After the delayed `replace-sensors`, the newest address got the failed device's flash.
Its start moved back, and the scheduled device's 12 delivered readings became `no_reading`.

The preempted installation has the same `valid_from` as its successor, so `choose_start` never got it as a predecessor.
The finder suspected the clipping in `_find_overlap`, which it did not reach. Comparing its symbols would not do either:
the spare's own flash has no conflict with them, and would bring its bench samples into the series.

`choose_start` now gets the whole chain, and no start moves before the stored end of a preempted installation that has begun.
The failed device's backlog then stays `undecoded`, with the alarm `backlog_wait`, until that device delivers it or it is abandoned.

`test_reassigned_flash_keeps_the_readings_of_a_scheduled_device` failed before in 3 of its 4 cases. The finder's script
passes, also after a restart.
