# N30: fixing each new device's start restarted the link's collector

**Found by** a model that tested real devices: after two changes of device, 17 of 24 sensors had delivered nothing after 150 s.

**Wrong guess.** H9's limit on calls. After two plain replacements all 24 real sensors delivered within 18 to 28 s, and within 24 s
on 0.2.0. In a simulation that overloaded the radio with 20% loss, calls at that limit still found every device.

**Cause.** After `--abandon-backlog`, a move or `--reassign-flash`, a device's first report fixes its provisional start. Each sensor
had its own change of the configuration, and each change began an epoch, which discarded the other devices' requests.

**Fix.** One change has all due redatings of a link. While other devices have not reported, it waits until the batch has not grown
for 6 s, and for at most 60 s. Every check decides anew, so no old decision is committed.

| Until all 24 real sensors deliver (`max_age` 10, one run each) | 0.2.0 | Before | After |
|---|---|---|---|
| Replaced twice with `--abandon-backlog` | 59 s | 144 s | 28 s |
| Replaced twice, then `--reassign-flash` | 69 s | 110 s | 48 s |

**Cost.** A start is fixed 6 to 60 s later while another new device of its link has not reported.

**Test.** `test_starts_that_are_reported_together_are_fixed_in_one_configuration`.
