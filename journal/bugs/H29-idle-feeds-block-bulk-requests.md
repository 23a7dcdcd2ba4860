# H29: idle feeds blocked bulk requests

**Found by** an independent stress test, run by a model.

**Symptom.** 67 longpoll feeds with 1,000 `doc_ids` each made every `_bulk_docs` of their node fail with 503.

**Cause.** A feed kept the reservation for parsing its body, 32 times its size.

**Fix.** When a request becomes a feed, it drops its body and that reservation, and reserves the parsed filter in `feed_state`.

**Cost** (reasoned, not measured). None.

**Test.** `ResourceIsolationTest.waitingFeedsDoNotHoldTheMemoryOfTheirBodies`.
