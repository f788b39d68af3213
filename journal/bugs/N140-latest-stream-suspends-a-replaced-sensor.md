# N140: a `start=latest` stream never delivered a recently replaced sensor

**Found by** a model that tested the core. It replaced a sensor without `--at`, and opened the stream while the link's only
replica was down. After the node's return, the stream and its cursor had no row of that sensor for the 110 s observed.

**Cause.** A regression of N17. Such a link's positions are rewound by twice `max_age`, here to before the successor's start.
The cursor kept counting the predecessor as complete, and left it to the next stream to go back. A completed count, a second before
that installation's end and a provisional start are also what a restore leaves, so the sensor was suspended.

**Fix.** Whenever a position LATEST is resolved, the stream selects the installation that has that second. No cursor counts an
installation as complete that it has not passed.

**Test.** `test_rewound_position_passes_a_provisional_start`, for a replacement and a move.
