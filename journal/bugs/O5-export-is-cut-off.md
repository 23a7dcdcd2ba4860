# `export` with attachments was cut off

## Found by

An independent test of the backup tools on real processes, run by a model.

## Symptom

The export of an idle database failed at a round trip of 50 ms.

## Cause

One `_all_docs` response stayed unread while the command fetched attachments, until the node closed it.

## Fix

The command buffers pages of at most 10,000 rows or 32 MiB.

## Cost

Reasoned, not measured: one request for each page.

## Test

`FileCommandsTest.exportContinuesAfterTheLastIdOfEachPage`
