# N219: a C sensor upgraded from `a51c5a4` reported its downtime as `lost`

**Found by** a model that tested upgrades.

**Cause.** That release wrote no write mark, and the C host took a file without one for a copy.

**Fix.** Like `rokstad sensor`, it judges such a file by its newest sample's time.

**Test.** `test_flash_without_a_write_mark_is_judged_by_its_newest_sample` in `tests/firmware/test_flash_label.py`.
