# The fetch timeout blocks catch-up on a slow link

**Found by** an independent test of combined faults, run by a model.

**Symptom.** Sixteen documents of 8 MB never caught up at 100 Mbit/s, although 1.2 GB arrived.

**Cause.** A call timed out after 5 s, its late response was dropped, and the retry queued behind it.

**Fix.** `CallTimeout` extends the deadline of a call whose large request or response is in transit, while that connection delivers bytes. Small notices tell the caller that its request has arrived, or that a large response is queued.

**Rejected or failed.** Extending every call during a transfer would hide a handler that hangs.

**Cost** (reasoned, not measured). One small message for each message of 256 KiB or more. The node protocol has two more message kinds.

**Test.** `LargeTransferTest`.
