# N60: going back to 0.2.0 lost acknowledged readings

**Found by** a model that tested the upgrade. It upgraded the nodes and the gateway, gave a sensor of 0.2.0 a new flash file, and followed "Going back". 48 of 66 acknowledged readings were `lost`.

**Cause.** The procedure relied on the flash to hold everything since the upgrade. That was true while old sensors could not reach new nodes. Those of 0.2.0 can, for longer than 72 hours.

**Fix.** The procedure now exports those readings and backs up the upgraded nodes first. The old release cannot serve them, and no change to this one can alter that.

**Test.** `tests/storage/test_going_back.py` performs the page's steps on a node's files, in their order. It fails with the earlier page.
