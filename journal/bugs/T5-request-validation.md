# T5: requests that should be refused were accepted

**Found by.** A model that tested the connectors and tokens.

**Symptom.** A misspelled `revision` overwrote a rule, large headers passed, and a limited token got
400 for unknown rules but 403 for another dam's.

**Cause.** Only routes with a parameter model refused unknown parameters. h11 limits only headers
that are still incomplete. The scope check ignored names that match nothing.

**Fix.** A dependency of the application refuses unknown parameters on every API route. The
middleware measures the parsed headers. Unknown rules, selectors and alarm ids get the same 403 as
another dam's.

**Cost.** Programs that sent ignored parameters get 400. Rule names are shared by all dams, so
creating a rule still shows whether its name is taken.

**Tests.** Three in `tests/client/test_request_validation.py`, one of which tries every route. All
failed before. The script exits 0.
