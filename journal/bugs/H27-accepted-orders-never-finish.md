# Accepted selector orders stayed `running`

## Found by

An independent test of erasure orders on real processes, run by a model.

## Symptom

Of 700 concurrent orders on distinct fields, about 215 stayed `running`. So did one order with 700,000 `$nin` values.

## Cause

The submission checks the limits of the suppression sets but reserves nothing, and it counted only indexed values. A 400 or 413 from saving the entry
was retried for ever.

## Fix

The submission refuses an entry above 12 MiB with 400. A 400 or 413 from saving the entry fails the order, after it has purged its matches, with an
error that names `leaves_only`.

## Rejected options

Reserving the set elements at the submission: they are permanent, so an order that is later refused would use up the limit.

## Cost

A selector with 12 to 24 MiB of hashes, several times the documented 100,000 values, now needs `leaves_only`.

## Test

`OrderEvidenceTest.acceptedOrdersWhoseEntriesExceedTheFieldSetFail` and `selectorWhoseEntryExceedsADocumentIsRefused`
