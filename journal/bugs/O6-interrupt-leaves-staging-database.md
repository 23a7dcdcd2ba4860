# Ctrl-C of a restore left its staging database

## Found by

An independent test of the backup tools on real processes, run by a model.

## Symptom

After Ctrl-C during the merge of a retained registry, `_restore/patients` stayed.

## Cause

The command installed its shutdown hook after the first response, which follows that merge.

## Fix

The hook and the handler of failures precede the request. Without its response, they abort the restore that was listed under the name since.

## Rejected options

A separate step for the merge, which the command of an earlier release would omit.

## Cost

One more request.

## Test

`FileCommandsTest.restoreIsAbortedWithoutTheResponseThatNamesIt`
