# M1: A scheduled change ended a sensor's alarms at once

**Found by** a model that tested operations. With a future `--at`, an HH alarm was cleared at twice its limit, one `no_data` was missed and a false one raised.

**Cause.** Evaluation took any `valid_until` for an ended installation. So did the validation of rules and the list of exemptions.

**Fix.** `alarms/series.py` decides by link time which installation is in service, and the monitor applies the rules again when link time passes a start or end. That second is in the checkpoint. Without a gateway the wall clock counts after 5 s, so that the sensors of a dead link can be retired. The first version compared two different `MIN_SECOND` constants, and no sensor was in service before its link's first reading; the existing health tests showed it.

**Cost.** The alarms of a sensor that is retired while its gateway is down end about 5 s later.

**Tests.** `tests/alarms/test_series.py`. `operations/scheduled_replacement_alarms.py` exits 0.
