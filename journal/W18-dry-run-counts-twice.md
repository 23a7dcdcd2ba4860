# A scan counted updated documents several times

## Found by

An independent test of erasure orders on real processes, run by a model.

## Symptom

Under updates, dry runs on 10,000 documents counted up to 14,111, and `max_matches` 10,000 got 400.

## Cause

An update moves a document to the end of the change feed, where the scan meets it again. Only the first 1,024 matches were deduplicated.

## Fix

`SharedScan` keeps 64 bits of the key of each counted document, for up to 3 million in one scan. Beyond that the count is an upper bound, so an order
can be refused but never exceeds its bound. The counts of a receipt were always exact.

## Rejected options

A scan in ordinal order needs no memory, but starts again whenever another copy answers.

## Cost

Reasoned, not measured: 11 to 21 bytes of heap for each match during a scan, and at most 64 MB.

## Test

`OrderEvidenceTest.dryRunCountsADocumentThatIsUpdatedDuringItsScanOnce`. `SharedScanTest` is the expected failure beyond 3 million matches.
