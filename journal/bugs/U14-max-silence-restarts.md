# A restart resets the timer of `max_silence`

**Found by** a review of the code, run by a model.

**Symptom.** A node that restarts more often than `max_silence` never expires a silent consumer.

**Cause.** The start of a stall was only in memory.

**Fix.** `CheckpointStall` stores its duration in steps of 1/32 of the limit. Time during which the node is down does not count.

**Rejected or failed.** The checkpoint's own timestamp would expire a consumer that had nothing to read for a long time.

**Cost** (reasoned, not measured). Up to 32 small records for each stall and copy, in a new attribute.

**Test.** `CheckpointTest.silenceAccumulatesOverRestartsButNotOverDowntime`.
