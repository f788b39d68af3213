# K4: two devices that ran from copies of one flash file were merged

**Known** from the documents' caveats. Both devices had the same series id and admission, so both were stored and
acknowledged until their boot ids had alternated twice.

**Options.**

| Option | Assessment |
|---|---|
| The copy only gives up its admission | The original's tags and token stay valid for it. If it takes over, it is acknowledged seconds that are stored from the original. |
| The copy draws an unrelated id | A moved or restored file overlaps the stored series, and could never take over. |
| A new id at every start | Also covers clones of a disk, but every restart becomes a takeover and a new session of the whole link. |
| **A detected copy draws a related id, and reports its own first sample** | Chosen. |

**Fix.** When the write mark shows a copy, the sensor redraws the low 16 bits of its id, drops its rate, and records how many
cells it has inherited. Its report has its own first second, so the existing rules apply: beside the original it is a
duplicate, and alone it takes over with its backlog. The layout of the report is unchanged; one signed field may now be negative.
The C sensor's POSIX host does the same.

**Cost.** After `mv`, `touch` or a restore, collection resumes only after a takeover: three reports and a block length.

**Still open.** A clone of a whole disk or chip keeps its write mark. Two copies
also draw the same id with probability 2^-16. Those are still found by their boot ids, within ten minutes.
`test_undetected_copy_is_never_stored` is marked as expected to fail.

**Tests.** `tests/devices/test_copied_flash.py` and `test_a_copied_flash_takes_a_related_series_id_once`. On real processes,
none of a copy's 50 samples was stored beside its original, and a moved file delivered its backlog in 33 s (`max_age` 10).
