# W5: a worker that died or hung between requests raised no alarm

**Found by** a model that tested the core.

**Cause.** `WorkerPool.handle_exit` reported only the object whose request was executing.

**Fix.** Without such an object, every link of the worker gets the failure. It is marked as not attributable, so no link loses its neighbours, its packets or its shared worker for it.

**Cost.** None.

**Test.** `tests/processes/test_interruptions.py`. The finder's script passes.
