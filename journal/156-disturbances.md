# Cold starts, earthquakes and new regimes

## After an earthquake
The old rule took a falling code length for the end of a disturbance. A model fitted to shaking keeps the code length high, so it fired minutes late. With two predictors it never fired: the regressions took over and hid the factor model's cost.

The newest 14 complete seconds are now tested against the model from before the disturbance, at any levels, and against a model of those seconds alone. Bits per reading on `operating` with 120 s of shaking and 30% of the sensors displaced, by the end of the block:

| Seconds after the shaking | 60 | 75 | 120 | 200 | 370 |
|---|---|---|---|---|---|
| Two predictors, the old rule | 4.32 | 4.16 | 2.16 | 1.78 | 1.46 |
| Testing models | 2.65 | 1.17 | 1.14 | 1.13 | 1.11 |

The first block without shaking ends at 56.

Our first test compared the fresh model's noise with the present model's residuals. A fit to 14 seconds understates its noise, so a field of high rank was restarted at every review for 10 minutes, at 5 bits. Fresh models are now compared with each other.

## A cold start
A sensor's loadings need its own readings, so nothing is predicted before its second block. Code length of the first 500 s of `operating`, each change by itself, from 1.554:

| Change | Bits |
|---|---|
| Keep the online state from 70 rows on, not 150 (chosen) | 1.549 |
| A first fit at 8 rows, not 12 | 1.554 |
| Reviews every 3 s, not 6 | 1.560 |
| Refits after 15% more rows, not 35% | 1.577 |

We expected more frequent fits to help. A prior from coordinates was not built: only the blocks that end between 56 and 70 s could use it, and we estimate 1.6 kB per link.

The loss was in the grants. The first fit's errors entered the kind's margin, and syndromes of 160 to 200 bits carried 80 to 95 for a whole round. Errors of a young model now get their own margin, and little weight. On two seeds of `hardware`, the late readings per sensor in the first 300 s fell from 121 and 67 to 61 and 42.

## A new regime on air
Fallback messages were sized from a body up to 16 blocks old, so in a gust nearly each one needed a fragment, and another round. They are now sized from the newest activity.

Only decoded blocks tell the model of a change. Late readings per sensor on three changes of `irregular`, each a single run:

| Rule | | | |
|---|---|---|---|
| Increments, until their success rate falls | 18 | 12 | 93 |
| Larger increments as it falls | 36 | 16 | 70 |
| One increment while it is low | 53 | 11 | 95 |
| Messages once 1.5 s of blocks have failed without a cause | 36 | 16 | 34 |
| The same, at 3 s (chosen) | 20 | 12 | 42 |
