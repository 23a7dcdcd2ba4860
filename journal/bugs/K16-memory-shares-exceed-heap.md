# K16: the memory shares added up to more than the heap

**Found by** the developers, by reading the code.

**Symptom.** None was observed. The shares came to 124% of the heap, so requests of enough kinds at once could have stopped a node.

**Cause.** Fixes that isolate feeds and administrators each added a pool, and nothing bounded the sum.

**Fix.** A fifth of each share is guaranteed. Beyond it, a reservation also needs capacity in one `BurstLimit` of 25% of the heap. That bounds the total at 55%,
plus the one reservation that crosses each guarantee. A reservation waits only while its own share has holders, so the lock order of the pools still holds.

**Rejected.** Smaller shares would lower the limits of a node that serves only one kind of request.

**Cost** (reasoned, not measured). While four large shares are full, the others are a fifth of their size. A reservation above a guarantee updates one atomic counter.

**Measurement.** In one run of 40 s, 800 clients sent 16 kinds of large requests to a node with a 1 GB heap, and read no response. The sampled reservations peaked at 458 MB. No node exited, and no point read failed.

**Test.** `MemoryShareTest.allSharesTogetherStayBelowTheHeapAndEachGetsItsGuarantee`.
