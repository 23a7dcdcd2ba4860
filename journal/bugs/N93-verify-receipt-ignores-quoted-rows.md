# `verify-receipt --column` confirmed a list that named live documents

## Found by

An independent test of the restore fixes on real processes, run by a model.

## Symptom

Two stray quotes joined three rows into one. The command exited with 0 for a receipt of the first id alone.

## Cause

The fix of E3 moved the check of such rows to the lookup in the database, which `verify-receipt` does not run.

## Fix

The command refuses a row whose further lines could be rows with ids that the list lacks.

## Cost

The command is offline, so it also refuses a valid field whose second line has as many delimiters as a row, as 0.3.0 did. `erase` accepts that file.

## Test

`VerifyReceiptCommandTest.refusesRowsInsideStrayQuotes`
