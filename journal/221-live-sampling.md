# Live sampling

The sensor read its input in the loop that also compiled kernels and synced the disk. Any stall either shifted timestamps (25 s) or dropped samples (28 s).

- Compiling before the first sample moves the stall, and compiling on a thread leaves the disk and DNS. Neither was built.
- Chosen: a thread notes each line's arrival, and the loop asks for the sample of a given time, however late. The entry point had imported every command, and with them Numba; it now imports one. With a cold kernel cache, on 2 cores at a load of about 9, the first sample was 1.2 s after the process started, and none of the next 65 was missing.
- A slow start and a piped recording both leave many lines waiting, so their number decides nothing. A recording is recognized by its end, or by refilling the pipe at once.

## A paused machine

Its clocks stop with it, so only a round trip shows the pause. A check before each sample leaves a window between the two. A check after it leaves none, but cannot tell on which side of the pause that one sample was, so it is `lost`. Subscriptions doubled to one a second, and each sensor delays its own by up to 0.2 s so that a link's do not arrive together.

Without a reply the oscillator is still trusted. Leaving such samples unstamped would lose a whole outage's backlog in a reboot.
