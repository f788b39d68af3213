# N124: a pause during a round trip put a line of the pause into the sample before it

**Found by** a model that tested sensors' clocks. The machine paused for 4 s just after a subscription, and one `ok` reading was over 3 s early. Both sensors were affected.

**Cause.** A line gets the time of the previous poll, which could precede the end of the sample's input. The reply was created before the pause ended, so it confirmed the clock for that sample.

**Fix.** Both sensors poll their input just before each subscription. A later line then belongs to the next sample, whose reply shows the pause.

**Test.** `test_line_of_a_pause_during_a_round_trip_gets_no_earlier_timestamp`. For the C sensor, `test_line_after_a_subscription_belongs_to_a_later_sample`.
