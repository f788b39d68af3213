# N252: queries report `lost` seconds that a successor later provides

**Found by** a model that tested the core. A backlog was abandoned with a change of device without `--at`, and the successor started with the reassigned flash. A query reported `lost` seconds. Later queries ended before them until the successor's first block, and then had its readings. No value was wrong, and streams waited.

**Cause.** `StoredSeries` gives up the backlog of an abandoned installation although its end is provisional, unless the link was restored. The successor's start can move back over that end.

**Failed attempt.** Reporting those seconds as `undecoded` while the end is provisional. A dead device's abandoned backlog then stays `undecoded` until a successor reports, which may never happen. That is the more common case, and `tests/delivery/test_states_after_restore.py` requires `lost` for it. The attempt was reverted.

**Open.** `docs/instruments.md` describes the behavior.

**Test.** An xfail in `tests/delivery/test_reused_flash.py`.
