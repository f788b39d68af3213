# T3: flags crossed dams with a sensor's id

**Found by.** A model that tested the connectors and tokens.

**Symptom.** After an id moved, each dam's operator read and undid the other's flags, and an old
open-ended flag invalidated the new dam's readings.

**Cause.** An annotation recorded the dam of the newest installation, but applied by id alone.

**Fix.** An annotation has an entry per dam whose period it overlaps, and an entry applies, is
listed and is undone only in its dam. Operators can now also flag their own period of a moved id.

**Migration.** Matching stored flags by dam alone would have silently disabled those made after a
move on the earlier period. The document therefore has version 2, and version 1 is split among the
installations up to its recorded dam when it is read.

**Cost.** A flag made before a move no longer covers the new dam.

**Tests.** `tests/delivery/test_annotation_dams.py` and
`test_flag_belongs_to_the_dams_of_its_period` failed before. The script exits 0.
