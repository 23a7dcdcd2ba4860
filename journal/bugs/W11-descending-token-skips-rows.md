# A descending feed's token skips its rows on another copy

**Found by** an independent test of feeds and queries, run by a model.

**Symptom.** After the issuing node stopped, an ascending feed from the token had none of the 10 listed rows.

**Cause.** Only the issuer's position descended. Those of the other copies stayed at the head.

**Fix.** The first row of a shard sets the positions of its other copies to 0.

**Cost** (reasoned, not measured). After a failover, such a token repeats the whole of each shard that had a row.

**Test.** `ChangeFeedTest.descendingTokenResumesAtTheListedRowsOnAnotherCopy`.
