# A scan counted updated documents several times

## Found by

An independent test of erasure orders on real processes, run by a model.

## Symptom

Under updates, dry runs on 10,000 documents counted up to 14,111, and `max_matches` 10,000 got 400.

## Cause

An update moves a document to the end of the change feed, where the scan meets it again. Only the first 1,024 matches were deduplicated.

## Fix

`SharedScan` keeps 64 bits of the key of each counted document. After 750,000 it finishes the shards one at a time, and drops the further keys of each at its end.
The bound of 3.14 million thus applies to one shard, which covers all of 400 million documents in 128. Beyond that the count is an upper bound, so an order
can be refused but never exceeds its bound. The counts of a receipt were always exact.

## Rejected options

A scan in ordinal order needs no memory, but starts again whenever another copy answers. One scan for each range of keys would remove the bound, but would read a shard once for each 3 million matches.

## Cost

Reasoned, not measured: 11 to 21 bytes of heap for each match during a scan, and at most 64 MB. A scan with over 750,000 matches uses one copy at a time.

## Test

`OrderEvidenceTest.dryRunCountsADocumentThatIsUpdatedDuringItsScanOnce` and `LargeScanTest`. `SharedScanTest` is the expected failure beyond the bound.
