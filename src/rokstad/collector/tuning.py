"""The collector's tuning constants. `benchmarks/link_tuning.py` measures the effect of each."""

# Scheduler

# The longest that a retry waits for a beacon that it can share, in seconds.
MAX_WAIT_SECONDS = 12
# Retries stop waiting when this share of the recent readings is late.
LATE_SHARE = 0.005
# Retries make no reading late by waiting once this share of the last hours' readings was late.
LASTING_LATE_SHARE = 0.004
# A block is overdue this many seconds after its end, unless it is part of a backlog.
OVERDUE_SECONDS = 8
# A frame has one beacon period once this many consecutive slots of the link were empty.
BURST_SLOTS = 4
# A beacon follows the previous one after at most this share of a lease.
KEEPALIVE_SHARE = 0.5
# The lease is not renewed while the blocks of more seconds than this wait for airtime.
MAX_QUEUE_SECONDS = 2
# No lease starts while those of more than this wait, since it leaves them little airtime.
MAX_INITIAL_QUEUE_SECONDS = 1.2
# The lease is not renewed while the live blocks need more than this share of the airtime.
# The estimate includes a single grant per block, which a lease saves.
MAX_LEASED_LOAD = 1.1
# No lease starts while the cells of unsent commands exceed this share of the standing grants.
MAX_UNSENT_CELL_SHARE = 0.25
# The share of the airtime up to which a link stays on time.
USABLE_LOAD = 0.9
# A backlog's frames are long enough for about this many bytes.
BACKLOG_FRAME_BYTES = 1200
# What a byte of a beacon's copy costs, relative to a byte of airtime that a lost beacon wastes.
COPY_PRICE = 1.5
# A sensor that takes more than this many equal shares of the airtime is served last.
MAX_AIRTIME_SHARES = 3.0
# Commands go before blocks in this share of the airtime.
COMMAND_SHARE = 0.02
# Calls, and the blocks behind the frontier, get at least this share of the airtime.
MIN_SHARE = 0.05
# A sensor is unresponsive once its run of empty slots has less than this probability.
ABSENCE_PROBABILITY = 0.001
# An absent sensor is called again after this share of its absence.
CALL_BACKOFF = 0.125
# A sensor is absent, or its link silent, after this many seconds of unanswered slots.
SILENCE_SECONDS = 20
# The sensors of the frontier are within this many block lengths of it.
FRONTIER_BLOCKS = 4
# A backlog's blocks are at most about this many block lengths long.
MAX_SWEEP_BLOCKS = 7
# A long block takes at most this share of the airtime that a second has free.
MAX_PACKET_SHARE = 0.8
# A backlog's rounds are so long that newest readings exceed twice `max_age` for this share of time.
LATE_NEWEST_SHARE = 0.007
# A round becomes shorter by this multiple of its sensors' mean excess over that share.
ROUND_GAIN = 2.0
# Rounds take longer if the backlog would otherwise advance at less than this multiple of real time.
MIN_SWEEP_SPEED = 1.45
# A backlog's blocks exceed the block length by at most this multiple of their lag.
SWEEP_LAG_GAIN = 2
# They also exceed it by at most this multiple of the shift that remains until the grid is reached.
SHIFT_GAIN = 1.0
# The load up to which single grants drain a lag. Beyond it, they are assumed to leave this share.
MAX_POLLED_LOAD = 0.95
MIN_SPARE_SHARE = 0.015
# Rounds start once a lag would make half this many blocks per sensor late while it drains.
SWEEP_LATE_BLOCKS = 6
# They end with this share of that lag.
FINAL_LAG_SHARE = 0.5
# Above this load, a frame without a lease has two beacon periods at least.
MAX_SHORT_FRAME_LOAD = 0.75
# The mean payload of a backlog's packets is at most this multiple of the geometric mean of a second
# and a packet's fixed airtime.
SWEEP_PAYLOAD_FACTOR = 1.4
# A sensor is asked for its newest reading once its last trailer is this many rounds old.
TRAILER_TIMEOUT_ROUNDS = 1.3
# After shaking, whose envelopes have stated the offsets, rounds and that timeout are this much
# longer.
SHAKEN_ROUND_FACTOR = 1.4
# Newest readings are requested so early that loss delays this share beyond twice `max_age`.
NEWEST_LATE_PROBABILITY = 0.003
# All sensors report an envelope once the lag has grown by this many block lengths.
ENVELOPE_BLOCKS = 5
# During a backlog, this share of the airtime goes to probing single sensors for shaking.
SHAKING_PROBE_SHARE = 0.006
# Filling a second adds at most this share to a packet.
FILL_SHARE = 0.25
# A sensor is weak once its empty slots are this much likelier on a weak path, as a logarithm.
WEAK_PATH_EVIDENCE = 11.0

# Receiver

# The nodes per symbol of the search that follows a packet or a newly decoded neighbour.
QUICK_SEARCH_NODES = 12
# The nodes per symbol of the search that precedes a request for more bits.
THOROUGH_SEARCH_NODES = 130
# A thorough search of a long block gets this many more nodes per symbol beyond a short block's.
DEEP_SEARCH_NODES = 1000
# All such searches together take at most this many of those nodes per symbol.
DEEP_SEARCH_BUDGET = 300
# The candidates that a thorough search may test.
THOROUGH_SEARCH_TESTS = 3
# A backlog's failed syndrome waits at most this long for predecessors, on a link without loss.
PREDECESSOR_WAIT_SECONDS = 12
# A predecessor of a block ends within this last share of it.
PREDECESSOR_SHARE = 0.04

# Rate controller

# What a retry costs in bits, with its grant and a price for its age.
RETRY_BITS = 80.0
# A rate is changed once it has lost this many bits against the best one.
COMMAND_BITS = 44.0
# Losses below this share of the code length's deviation may be errors of the estimate.
IGNORED_LOSS = 0.12
# Margin is added to rates while more than this share of their syndromes fails.
PERIODIC_FAILURE_SHARE = 0.13
# Granted syndromes gain or lose margin so that this share of them fails.
GRANTED_FAILURE_SHARE = 0.09
# A rate is reviewed this many seconds before its block ends.
REVIEW_SECONDS = 15
# A sensor gets its first rate once its model has been fitted to this many seconds.
MIN_RATE_ROWS = 60
# A model of this many rows understates a block's code length by its natural deviation.
SMALL_SAMPLE_ROWS = 32
# What a syndrome rate is charged, in commands, until its sensor's code lengths are known.
UNTRIED_RATE_COMMANDS = 1.2
# A model has failed once this many seconds' worth of its blocks are undecoded, without a cause.
OUTDATED_MODEL_SECONDS = 1.5
# The margin per symbol that bounds the search's effort in a long block, in bits.
SEARCH_BITS_PER_SYMBOL = 0.1
# Of that margin, this much per symbol goes to the block's last symbols.
TAIL_MARGIN_BITS = 0.05
# Blocks below this many bits per reading may be long even if their model is young.
LONG_BLOCK_BITS = 2.5
# The spread of the bits that decode a block, per mean absolute deviation of its code length.
DEMAND_SPREAD = 0.65
# Each increment adds this many mean absolute deviations of the code length.
INCREMENT_DEVIATIONS = 1.9
# Each further increment adds this many bits, times the square root of the block's length.
INCREMENT_STEP_BITS = 7.0
# With ample airtime, the cell of a message that replaces a failed syndrome is this much larger.
FALLBACK_HEADROOM = 0.3
# With ample airtime, a syndrome of a fixed size must be this much smaller than a message.
FIXED_SIZE_PENALTY = 0.15
# While most syndromes of its kind fail, it must be this much smaller in addition.
FAILING_PENALTY = 0.6
# A standing grant's unused airtime costs the link's load to this power, per bit.
STANDING_PRICE_EXPONENT = 4
# The least spread of the bits that a standing grant must hold.
MIN_STANDING_SPREAD_BITS = 4.0
# The gain per block of the bias that a kind's sensors share.
BIAS_GAIN = 0.06
# A bias is announced once it has changed by this many bits.
BIAS_STEP_BITS = 4.0
# A syndrome that its standing grant cuts by this many bits mostly still decodes.
TOLERATED_CUT_BITS = 8.0
