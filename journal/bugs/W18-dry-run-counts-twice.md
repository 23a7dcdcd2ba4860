# A scan counted updated documents several times

## Found by

An independent test of erasure orders on real processes, run by a model.

## Symptom

Under updates, dry runs on 10,000 documents counted up to 14,111, and `max_matches` 10,000 got 400.

## Cause

An update moves a document to the end of the change feed, where the scan meets it again. Only the first 1,024 matches were deduplicated.

## Fix

`SharedScan` keeps 64 bits of the key of each counted document. After 750,000 it finishes the shards one at a time, and drops the further keys of each at its end.
If one shard reaches 3.14 million keys, the pass halves its range of key hashes and subtracts the other matches, which a further pass over that shard counts.
The counts of a receipt were always exact.

## Rejected options

A scan in ordinal order needs no memory, but starts again whenever another copy answers.

## Cost

Reasoned, not measured: 11 to 21 bytes of heap for each match during a scan, and at most 64 MB. A scan with over 750,000 matches uses one copy at a time,
and reads a shard once for each 1.5 to 3 million of its matches.

## Test

`OrderEvidenceTest.dryRunCountsADocumentThatIsUpdatedDuringItsScanOnce` and `LargeScanTest`. The latter lowers the bounds; no test has 3 million real documents in a shard.
Its first case above the bound updated too few documents, and also passed without the fix. The current one counts 7,367 of 7,200 without it.
