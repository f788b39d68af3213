# N3: a link that was added after `rotate-radio-key` used the leaked key

**Found by** a model that tested the operator's tools: files written with only the old `radio.key` delivered readings.

**Cause.** A link without an entry in `radio_key_indices` uses the first key, and only `rotate-link-key` made one.

**Fix.** A new link takes the greatest index in use, which every node has confirmed. A link that a release has already added
keeps its key until `rotate-link-key`.

**Cost.** None.

**Test.** `test_new_link_uses_the_newest_radio_key_in_use`. The script exits 0.

**Further case.** A model that read the fix noticed that no link uses the new key before the first `rotate-link-key`. `add-sensors` now sends the index of the administrator's newest key with a new link. If no link uses that key yet, it first checks that every node has it, unless `--force` is given. `tests/control/test_new_link_key.py` shows it.
