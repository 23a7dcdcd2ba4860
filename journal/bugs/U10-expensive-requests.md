# U10: four expensive requests stall a node or fail

**Found by** independent tests of 0.3.0, run by a model, as leads without scripts.

Each was repeated twice on three nodes with 1 GB heaps, at a load average of 70 to 110 on 32 cores. An idle node's slowest point read took 31 to 117 ms there.

| Request | Result | Slowest concurrent read |
|---|---|--:|
| Two design documents of 200,000 views | 201. The first run's log showed no election | 0.8 and 1.9 s |
| An update with 1,000 stubs | 201 within 0.8 s | 0.3 and 0.6 s |
| A purge by revision of 100 documents of 100,000 revisions | **503** after 33 and 42 s, because the erasure of its first purges was overdue. So did a repetition | 2.7 and 5.7 s |
| 9,000 alternatives on an array of 20,000 elements, once | 200 after 6 s | 36 ms |

No read failed, and no node exited.

**Fix of one part.** An edit that loads a full history reserved only the bodies, so 256 such purges could hold 400 MB. It now reserves the history too.
That changed neither the 503 nor the stall; the second figures are from after it.

**Fix of the stubs.** Each stub decoded all stored attachments again, so an update with 1,000 stubs allocated 435 MB. An edit now decodes each leaf once, and retains the result until its stubs are resolved.

**Fix of the design documents.** Each edit, and each audit every 10 s, hashed the names of all views, and serialized a section to learn that it was too large.
A large object now indexes its names at the first access, and a section with over 256 KiB of source is refused unread.

**Fix of the selectors.** A query or feed gets 400 beyond 100 million steps for one document, as for `$regex`. An order has no such limit, so that it completes.

**Fix of the cancellation.** A copy [learns of a cancellation](C12-searches-collapse-in-overload.md), and a query's selector tests for it every 1,024 steps and before each `$regex`.
`SelectorCostTest.cancellationEndsAMatchWithinOneDocument` shows it.

**Shorter tasks of a purge.** Each copy hashes a history of over 4,000 revisions on another thread, and computes a state's digest once. On a busy machine, the slowest read beside four such purges
was 578, 488, 346 and 386 ms before, and 169, 511, 61 and 264 ms after. The second and fourth documents kept a conflict. Encoding and merging still run on the loop.

**Open.** A purge of 100,000 revisions still runs in long tasks. Below its limit, a selector's
work is still the product of two sizes. A linear limit would refuse queries that take under 100 ms.

**Failed attempt.** Without the collector's set of visited revisions, the largest task of that purge allocated 84 MB instead of 94 MB, against the test's 8 MiB.
A profile shows no single cause: hashing, encoding and decoding each handle all 100,000 covers, which are one message and one record. Short tasks need a purge that is stored in parts.

**Cost** (reasoned, not measured). Edits that load over 4,000 revisions may wait for memory.

**Test.** `LargeDocumentMemoryTest.purgeReservesTheHistoryOfItsDocument`. `StubResolutionCostTest` counts the bytes that an update allocates. `SelectorCostTest` counts a selector's reads of array elements, and is expected to fail; it also tests the step limit.
`LargeEditCostTest` counts the allocation for a design document, and has an expected failure for the purge.
