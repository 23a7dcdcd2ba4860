# A repeated `import` stopped at its first line

## Found by

An independent test of the backup tools on real processes, run by a model.

## Symptom

The command reported "the response of _bulk_get is unreadable".

## Cause

It parsed responses with the limits of a request.

## Fix

It parses them, and its lines, without those limits, and compares numbers as text.

## Cost

None.

## Test

`BackupTest.repeatedImportSkipsADocumentAboveTheParserLimitsOfARequest`
