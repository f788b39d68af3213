# N170: one start without root erased a sensor's stored product UUID

**Found by** a model that reviewed the detection of cloned disks, as a lead. A test reproduced it with both sensors: after a start with the UUID and one without, a clone on another machine kept the original's series id.

**Cause.** Each start replaced the hardware mark, with zero for an id that it could not read.

**Fix.** An unreadable id keeps its stored value, unless the file is a copy. A start that reads no id leaves the mark unchanged, with its boot. So a clone that first runs without root is detected at its first start as root, even in the same boot.

**Test.** `test_start_without_root_keeps_the_stored_uuid`, with a substitute for `/sys`.
