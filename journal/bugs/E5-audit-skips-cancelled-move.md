# An audit under stale metadata skipped the target of a cancelled move

## Found by

An independent test of combined features on real processes, run by a model.

## Symptom

The coordinator missed the addition and the removal of a node that had pre-copied a shard and then stopped. The receipt said `erased` while that node
held the body.

## Cause

The audit selects nodes from cached metadata. The final check against the latest metadata compared only moves and generations, and a cancelled move
changes neither.

## Fix

One function derives the nodes and shards to audit from a metadata state. The final check derives them from the latest state, and voids each shard for
which that names something that the audit did not cover.

## Cost

None beyond computing that set twice.

## Test

`OrderEvidenceTest.auditUnderStaleMetadataDoesNotCoverTheTargetOfACancelledMove`
