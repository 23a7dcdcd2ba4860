# A receipt omitted the purges of an overlapping restore

## Found by

An independent test of combined features on real processes, run by a model.

## Symptom

A selector order overlapped `restore --replace`. 20,000 documents were purged, and the signed receipt counted 1,024.

## Cause

The order saved its suppression entry before its first purge, so the restore purged the remaining matches through the entry, without a count.

## Fix

The entry is saved after the scan has purged and counted the matches. It only has to precede the fence: the scan after the fence finds each revision
that was saved without a test against it. An order that a restore interrupts [scans the restored database](L7-order-resumes-on-another-database.md), and counts the rest.

## Cost

During the scan, a device's matching branch is stored and then purged as a target, where it used to get 403.

## Test

`OrderEvidenceTest.restoreDuringAnOrderPurgesOnlyWhatTheReceiptCounts`
