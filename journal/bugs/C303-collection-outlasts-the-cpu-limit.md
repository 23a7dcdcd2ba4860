# C303: a function on a document with 700,000 members runs for minutes

**Found by** an independent test, run by a model.

**Symptom.** A view answered 503 for minutes, and delayed an erasure. Beyond 120 s its process was killed, and the index retried without end.

**Cause.** The limit counted the calling thread. With a nearly full heap, the serial collector runs on another thread, and never throws.

**Fix.** A call also exceeds its memory after 10 s of collection. `CallUsage` takes the lower of the collections' duration and the other threads' CPU time, so neither a busy machine nor the JIT compiler aborts a call.

**Test.** `CallUsageTest` checks the decision. A real overflow takes half a minute, so it ran only as the tester's script.

**Cost.** A call that finished after more collection than that now fails.
