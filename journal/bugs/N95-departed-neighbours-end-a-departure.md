# N95: a lasting step's `drift` alarm ended when two neighbours stepped

Found by a model that tested alarms, in 3 of 3 runs on real processes.

## Cause

A dump of the references showed weights of 0.48 and 0.49 on the two sensors that had left the model together with the
departed one. Once both had stepped alike, neither was an outlier, and the residual fell from 5.4 to 0.2.

1. `fit_baseline` centres each sensor on its own measured rows. An absent sensor thus had a constant offset from the
   common mode, which became a factor of the absent sensors. That factor also hid a step of 1 after a silence.
2. A return was judged with neighbours that were known to have departed. A real local factor has the same effect.

## Fix

Residuals are centred before factors are extracted. A return must also hold without the departed neighbours. Both
verdicts are required, because the tolerance without those neighbours is wider and could end a small departure.

## Failed attempt

The first guess was the clipping of imputed values. A range that follows the common mode left a factor with loadings of
up to 1.6. The clipping stays, and still causes loadings of about 0.1.

## Test

`tests/drift/test_departed_neighbours.py`.
