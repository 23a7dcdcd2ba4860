# An upgrade changed the meaning of a running selector order

## Found by

An independent test of the operator's tools on real processes, run by a model.

## Symptom

A range order from release 0.2.0 was running at the upgrade. It then purged two documents that its dry run had not matched, and spared one that it
had.

## Cause

Release 0.2.0 compared strings by the Unicode collation. Later releases parsed every stored selector for comparison by code point.

## Fix

An order that was stored before 0.3.0 keeps the collation, in a scan of its own. A stored selector that no longer parses fails its order, which used
to retry for ever.

## Cost

Such an order shares no scan.

## Test

`SuppressionTest.runningOrderOfTheSecondReleaseKeepsItsCollation`
