# A restore on a standby returned an erased patient

## Found by

An independent test of the operator's tools on real processes, run by a model.

## Symptom

Cluster 2 restored a backup of cluster 1, which then took a second backup. Cluster 2 ran a selector order, and restored the second backup. It served a
match that only this backup held.

## Cause

The suppression entry took the stored backup counter, which dated from the first restore. The second backup had a higher number, from the clock, and
counted as later than the order.

## Fix

An entry's number is at least the one that a backup would get from the clock at that moment, and the fence exceeds it. Within one cluster the counter
alone still orders backups and orders. Between clusters only the clocks can.

A purge by id had [the same gap](N1-erased-id-returns-from-other-cluster.md).

## Cost

Reasoned, not measured: an occasional selector order waits half a second on average for its fence, as orders in a stream already did.

## Test

`SuppressionTest.restorePurgesTheMatchesOfAnOlderBackupOfAnotherCluster`
