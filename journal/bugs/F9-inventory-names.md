# F9: a repeated header became a sensor, and misspelled names were added

**Found by** a model that tested input files. Two concatenated inventories gave a sensor `sensor_id`. `add-sensors` accepted `"L1 "` beside `L1`, and `rokstad` beside `Rokstad`.

**Cause.** Every row below the header was a record. Spellings were compared only within one file.

**Fix.** Inventories and rule files skip a repeated header, and refuse a different one. The command that adds sensors refuses a new spelling of an existing dam, link or kind, so concurrent commands are covered. It also refuses two spellings of a dam in one file.

**Cost.** A new name must differ from the existing ones in more than case and spaces.

**Tests.** `tests/control/test_name_spellings.py` and `tests/formats/test_inventory_file.py`. The script exits 0.
