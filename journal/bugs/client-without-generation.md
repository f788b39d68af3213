# The client crashes on a node that states no generation

- **Found by** the upgrade trial, whose client configures the old release: every PUT, PATCH and DELETE raised `KeyError`.
- **Cause.** The fix of [W2](W2-repeated-write.md) reads `Rokstad-Generation` from `/readyz`. An earlier release sends none, and a proxy can remove it.
- **Fix.** Without that header the change has no idempotency key, and is sent at most once, like a POST.
- **Test.** `tests/client/test_missing_generation.py`

The same trial had a race of its own. On a fast machine it stopped a device before that had reported its first second, and the old release then refused the query of all readings. It now waits for that query first.
