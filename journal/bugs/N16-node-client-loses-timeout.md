# N16: the Node.js client loses the caller's timeout

**Found by** an independent test of the clients, run by a model.

**Symptom.** A body from a paused node hung despite `AbortSignal.timeout`.

**Cause.** In Node.js 20, `AbortSignal.any` holds its sources weakly, so the timeout was collected.

**Fix.** The body of each response keeps its signals reachable.

**Cost.** None.

**Test.** `conformance/routing.test.js`: the caller's timeout ends a body.
