# `import` compared lines wrongly

## Found by

An independent test of combined features on real processes, run by a model.

## Symptom

A line with another `content_type` was "already stored", and `--update` gave an unchanged line a new revision.

## Cause

The comparison kept only an attachment's data, and ran only after a conflict.

## Fix

It includes the content type, and `--update` compares before it writes.

## Cost

Reasoned, not measured: one `_bulk_get` for each batch of `--update`.

## Test

`BackupTest.importComparesTheWholeContentOfALine`
