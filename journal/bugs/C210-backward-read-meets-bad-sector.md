# C210: a purge stopped a node for another document's unreadable sector

**Found by** an independent test of the fix of [M142](M142-uncached-chain-misses-deadline.md), run by a model. No release has it.

**Symptom.** A node without peers, or with a peer down, stopped if a sector up to 128 KiB before a purged document's uncached revisions was unreadable.

**Cause.** The scanner passed on the error of its read-ahead, although the eraser needed none of those bytes.

**Fix.** After such an error, it reads only the requested range.

**Test.** `LongChainTest.erasureWithoutPeersIgnoresAnUnreadableBlockBeforeTheChain`.
