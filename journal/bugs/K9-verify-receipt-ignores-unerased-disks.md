# `verify-receipt` passed a receipt with unerased disks

## Found by

A reading of the journal by a model.

## Symptom

The command printed "authentic and erased" and exited with 0 although the receipt listed `unerased_disks`.

## Cause

It checked only the state.

## Fix

It exits with 1 and names the disks, unless `--disks-destroyed` confirms their destruction.

## Cost

A script that verifies such receipts needs the option.

## Test

`VerifyReceiptCommandTest.refusesAnUnerasedDiskUntilItsDestructionIsConfirmed`
