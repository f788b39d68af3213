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
also draw the same id with probability 2^-15. Those are still found by their boot ids, within ten minutes.
`test_undetected_copy_is_never_stored` is marked as expected to fail.

**Tests.** `tests/devices/test_copied_flash.py` and `test_a_copied_flash_takes_a_related_series_id_once`. On real processes,
none of a copy's 50 samples was stored beside its original, and a moved file delivered its backlog in 33 s (`max_age` 10).

## Regression: a backup from before a takeover could not be restored

**Found by** a model that tested real devices: 0 of 30 new samples were collected, with a false `duplicate_device`.

**Cause.** The copy of a displaced or never admitted flash drew a new id, but kept its own start. If the copied id had taken
over since, that start overlapped the stored series for ever. Moving the start instead would let a duplicate take over after a `touch`.

**Fix.** Such a copy keeps its id, in the C host too.

**Cost.** Beside its original it is found only by its boot id, as in 0.2.0.

**Test.** `test_backup_from_any_stage_of_a_takeover_can_be_restored`. The script exits 0.

## An original that is touched after its copy took over

It forks, takes over, and is acknowledged samples whose seconds are stored from the copy. Its report equals that of a backup
which is restored a second time: only the end of the inherited samples differs, and no field has it.

| Option, assessed without building it | Obstacle |
|---|---|
| Exempt only a direct copy of the bound id | Refuses the second restore of a backup for ever, which the test above forbids. |
| Fork only if the inode differs | File systems reuse inode numbers, and equal images have equal ones. |
| Report that end and the parent's id, and record when each id was superseded | Should be exact, but needs a new radio format. |

**Fix.** The third option, as an optional suffix of the report. A sensor sends it only in a grant larger than those of 0.2.0, so either
side may be older. A copy whose inherited samples reach past the takeover of their series is a duplicate, like an untouched original.

**Failed attempt.** Larger grants for every bound address changed ordinary links' schedules, and three collector tests failed.
Only an address at which a copy has reported gets them now.

**Still open.** The C example and older sensors send no origin. Samples in seconds that a restored backup has made `lost` are acknowledged.

**Test.** `test_copy_of_a_superseded_original_is_not_acknowledged`.

The two open cases are expected to fail in `test_touched_original_is_not_acknowledged_whatever_its_firmware`, whose sensor omits its
origin, and `test_original_is_not_acknowledged_samples_that_its_copy_reported_as_lost`. The second passed at first, because its original
kept sampling past the takeover, and so was a duplicate. The bug needs an original that stopped before.

A model that tested the fix found that it has no effect with packets of 22 or 24 bytes, or if the copy ran under 0.2.0.

## The origin from every current sensor

- The C sensor now keeps and reports its origin.
- A sensor appends it whenever it fits, instead of from a grant of 176 bits. The upgrade procedure lets no newer sensor meet an older node. At most 156 bits and the gap's length are needed, so 22 bytes hold it for 72 hours of samples and a gap of 12 days.
- A series is superseded from the first second after its copy's inherited samples that was not collected, instead of from the copy's first sample. So an original is a duplicate if it has samples that the copy reported as `lost`.

**Cost.** After an older backup has taken over, a newer backup of the same flash is a duplicate if it has such samples, and needs a new flash file.

**Still open.** A sensor of 0.2.0 reports no origin, and a copy that ran under it took no new id. In 20 or 21 bytes, the origin of a nearly full flash may not fit: with samples that are 250,000 s old, it fits 22 bytes but not 20. That case of `test_copy_reports_its_origin_if_that_fits` is expected to fail.

**Tests.** The 20-byte cases of `test_copy_of_a_superseded_original_is_not_acknowledged`, `test_copy_reports_its_origin_if_that_fits` and `test_original_is_not_acknowledged_samples_that_its_copy_reported_as_lost`.

## Clones of a whole disk

| Option | Assessment |
|---|---|
| Store neither of two packets in one slot | A real radio delivers one or none of them, and over UDP one loss lets the other through. Not built. |
| Withhold all blocks after a start until the downtime is requested | Two machines that boot from one image both get that request. A backlog would delay live readings for hours. Not built. |
| Admit each boot id, after the previous one has been silent | Exact, but every restart becomes a takeover, and readings wait for over a block length. Not built. |
| **Compare the machine's hardware ids** | Chosen. The disk is cloned, but not the machine. |

**Fix.** The flash file has the ids of the machine that last used it (`devices/hardware_mark.py`, and the C host's file of that name). On a machine with none of them it is a copy, and the rules above apply. One common id suffices, and random or locally administered MAC addresses do not count, so that no ordinary reboot looks like a clone.

**Cost.** A disk that moves to another machine is treated like a moved file: a takeover, and its downtime is `lost`.

**Still open.** A clone on a machine without such an id, or of a running process, has exactly its original's state, and its packets cannot be told apart. `test_undetected_copy_is_never_stored` stays an expected failure.

**Tests.** `tests/firmware/test_cloned_disk.py`. On real processes, one run each with both sensors: a clone with another UUID had no sample stored, and its original was collected throughout. With the same UUID, the C sensors merged and both collections stopped. A touched original whose copy had taken over was not collected.

## Regression: a replaced network adapter looked like a clone

**Found by** a model that tested the fix on real processes. The machine's only id was the MAC address of a USB adapter, which was replaced in an outage. The C sensor gave up every sample since an earlier restart in that outage. After a pause of 10 s, it stamped samples 10 s early instead. Both sensors needed a takeover, and reported their downtime as `lost`.

**Cause.** A MAC address identifies a replaceable part. In the C host a copy continues no clock, so a false detection within one boot discards a clock that is still valid. Ids of different kinds were compared too: root in a container may read only the UUID, and another user only the device tree.

**Fix.** MAC addresses no longer count, and a serial number is compared only with one of its kind. The mark has the boot's `clock_id`, and a start in that boot is never on another machine. So a detection discards only a clock that the reboot has already ended. Each start rewrites the mark, also without ids, or an older machine's mark would outlast the boot check.

**Rejected.** Keeping MAC addresses with the boot check alone. An adapter that is replaced with the power off would still cause a takeover and `lost` downtime.

**Cost.** Without a device tree, only a sensor that can read the product UUID detects a clone.

**Test.** `test_only_another_boot_with_another_serial_number_takes_a_new_series_id`.
