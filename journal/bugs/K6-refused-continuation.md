# A block after an overwritten symbol stays `undecoded`

**Found by** a model that tested the fix of K6. After a restored snapshot, 4 of 10 sensors had one block that was requested for minutes and never decoded.

**Cause.** A continuation is coded against the symbol before it, which the collector had and the sensor had lost. A wrong tag switched the sensor to plain messages only until any of its blocks decoded, and a live block usually did so first.

**Fix.** The rate controller keeps each sensor's latest refused start, and requests no continuation up to it.

**Cost.** After a corrupted message, that sensor's older backlog is requested as plain messages, which are slightly longer.

**Test.** `tests/collector/test_refused_continuations.py`.
