# A restored order stayed `saved`

## Found by

An independent test of the restore fixes on real processes, run by a model.

## Symptom

An order finished during a backup. After `restore --replace` on a standby, its receipt stayed `saved`, and no listing of unfinished orders showed it.

## Cause

Since the fix of E1, a backup reads receipts before covers. It held the unfinished receipt and the purge of the order's marker, by which the cluster
finds orders to resume. The command resumed only the orders of `--registry`.

## Fix

`restore --replace` also resumes each order that is unfinished in the backup. Without `--replace`, the registry file has the same or newer receipts.

## Cost

Reasoned, not measured: the command decodes the states that it loads, and sends one request for each such order.

## Test

`RestoreContentTest.replacementResumesTheUnfinishedOrdersOfTheBackup` shows that the command resumes the order. The purge of the marker during a
backup was checked on real processes only.
