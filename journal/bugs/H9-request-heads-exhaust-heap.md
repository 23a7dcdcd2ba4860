# H9: unfinished request heads exhausted the heap

**Found by** an independent stress test, run by a model.

**Symptom.** 2,000 connections without credentials, each with 6,400 short headers, caused an `OutOfMemoryError`.

**Cause.** Heads were limited in bytes, and were outside the memory budget. So were Netty's scratch buffer, which never shrinks, path segments, query parameters and pipelined requests.

**Fix.** A request may have 256 headers. That alone would leave the other cases, so `RequestDecoder` estimates what each connection retains, and `InputBudget` bounds the total. It closes the oldest connection whose memory no admitted request has pinned. Refusing the newest instead was rejected, because anonymous clients could then block every large head.

**Cost** (reasoned, not measured). A loop over each request target, and a lock for connections above 8 KiB. Large heads get 503 while admitted ones hold 9% of the heap.

**Test.** `ResourceIsolationTest.refusesTooManyHeaders` and `closesTheOldestConnectionThatRetainsALargeHeadButNoAdmittedRequest`.
