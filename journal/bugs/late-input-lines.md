# Leads: a line stamped over 1 s late, and the C sensor's host

**Suspected by** a model that tested devices, from the code.

**A slow uplink.** A sample's input was the second before it, and the clock was set to the middle of a round trip. An uplink delay of 0.35 s put the clock 0.175 s ahead, so a line could be stamped 1.175 s late. A fast oscillator could push the estimate 0.35 s ahead. The estimate is now a lower bound that decays by 200 ppm, and the input ends 0.1 s after the sample. After 500 s without a datagram it is centred on the sample. This delays packets by the downlink's delay, and each change of the input's end can put two lines of a 1 Hz instrument into one second. `test_clock_is_never_ahead_with_a_slow_uplink_and_a_fast_oscillator` shows it.

**A slow downlink.** A model that tested this fix found lines stamped 1.2 s early after a start without link time: their input is centred, so the lower bound added the whole delay. They are stamped by the round trip's midpoint again (`test_cold_start_error_with_a_slow_downlink_is_bounded`). Centring and rounding use the whole second, so half the round trip can still exceed it. A narrower input window would drop every line of some 1 Hz instruments.

**The C sensor** discarded samples silently when its flash was over 60 s ahead. It now exits with status 1, which `tests/firmware/test_posix_host.py` checks.

It once missed six lines after a restart. We did not reproduce that, but removed two possible causes. Its clock id was random per process, so a restart lost all unstamped samples; it now uses the boot id. It also polled input between synced writes, and dropped the lines after any that took 0.4 s; a thread now polls.

**Still open: up to 1.4 s.** A cell does not say when in its second the line arrived. If the clock then moves by 0.8 s at an unknown time, the line's possible times span 1.8 s, and no whole second is within 1 s of them all. Clock references do not help, since they do not locate the fault. A fix needs the arrival time in each cell, or must give up a whole outage for a fault of under a second. Neither was tried.
