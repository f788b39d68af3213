# N116: streams that begin in a successor did not ask where its predecessor ends

**Found by** a model that read the fix of N77. A test of the delivery service reproduces it.

**Cause.** `start=latest` resolved to the successor's newest second. The predecessor provides that second if it was stored
before its owner learned of the change, or while that owner still lacks the change. The stream then had a row that no query of
the sensor returns.

**Fix.** After the resolution, one more poll asks each predecessor's owner whether it is complete at that second. If not, the
stream begins there, and passes the final end as any other stream does.

**Cost.** One round trip when a `start=latest` stream opens, if a selected sensor has had a change of device.

**What remains.** A stream of `link=` for the new link of a moved sensor, and a `start=latest` stream to which the old link's owner
does not answer, begin in the successor. So does one whose old link has no recovered majority, unless that holds the second (N115).
Queries of the new link always return those rows, but the sensor's series can have the
old device's for the same seconds. No rule prevents that: an old link that does not answer may be dead, and then must delay no
other link, or be cut off with an owner that lacks the move and streams the old device. Copying the final end to the new link
would shorten the wait, but would still stop a sensor whose old link failed before the copy, or was down at the upgrade.
Starting a link's stream at the final end when the old link does answer would omit rows that a query of that link has.

**Tests.** `tests/delivery/test_final_ends.py`, with an expected failure for the remainder.
