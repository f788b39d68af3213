# N120: the lines of a pause ended the sensor as a piped recording

**Found by** a model that read the input code for [K16](K16-paused-clock-in-an-outage.md#locating-the-pause).

**Cause.** Over 1,000 lines in one timely poll counted as a recording, with exit status 2. After a pause of the machine's clocks the poll looks timely, so 50 s of an instrument at 20 Hz were enough.

**Fix.** That check ends once input has arrived for 5 s.

**Cost.** A recording that is piped in after 5 s of slower lines is sampled as live input.

**Test.** `test_lines_of_a_pause_of_the_machine_are_no_recording`.
