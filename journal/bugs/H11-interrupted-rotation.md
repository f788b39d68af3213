# H11: an interrupted `rotate-authorities` skipped a step

**Found by** a model that tested the operator's tools. The run after an interrupted step 2 retired the authorities of the identities in use.

**Cause.** The step was inferred from the authority files, which change before the identities are written.

**Fix.** An empty file names the step from before its first write until it has been printed. While it exists, the command repeats that step, and each step is idempotent.

**Cost.** None.

**Test.** `tests/control/test_interrupted_rotation.py` interrupts each step after each file. The finder's script passes.
