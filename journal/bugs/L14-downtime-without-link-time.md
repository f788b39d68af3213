# L14: downtime overwrites or abandons samples that have no link time yet

**Found by** a model that tested devices. After 73 hours of downtime, 20 unstamped samples were `lost`. It also suspected that 48 hours would overwrite two thirds of a backlog.

**Cause.** Only the open run could be stamped. So a local clock's gap was filled with cells, up to the ring's capacity, and a longer one abandoned the run. `record_rollback` filled a restored copy's downtime in the same way.

**Fix.** A gap over 496 s closes a local run too, with its clock in the record. Stamping writes a record in link time for each run, oldest first, and a reboot completes an interrupted step. The C sensor does the same. The flash file has version 3; one of version 2 only gets a new label.

**Rejected.** Records of the gaps alone, with the head at the oldest sample. A damaged record would then shift later samples instead of losing its own.

**Cost.** Two run records per such gap, and about 3 kB of C code together with K16.

**Tests.** `tests/sensor/test_unstamped_runs.py`; `tests/firmware/test_local_clocks.py` compares both sensors' images. `downtime_overwrites.py` passes.
