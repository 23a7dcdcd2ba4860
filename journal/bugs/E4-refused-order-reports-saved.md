# An order that exceeded `max_matches` said `saved`

## Found by

An independent test of erasure orders on real processes, run by a model.

## Symptom

An order whose count took over 5 s purged nothing, but said `saved` for as long as a purge consumer held up its audit. `?state=failed` did not list
it.

## Cause

An order with an error still needs an audit, for its selector and any earlier targets. The stored state `saved` stands for that, and was also
reported. A restored receipt without its order had the same fault.

## Fix

A receipt with an error is reported, signed and filtered as `failed`. `owed` and `erased_at` show the progress of its audit. The stored form is
unchanged, so this also corrects the receipts of earlier releases.

## Rejected options

Reporting `running` until the audit ends: a stopped node would hide the failure from the user who must submit the order again.

## Cost

`failed` no longer implies that the audit has ended; `erased_at` does.

## Test

`OrderEvidenceTest.orderAboveItsBoundIsFailedWhileItsAuditWaits`
