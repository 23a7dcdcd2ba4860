# `restore --replace --registry` abandoned unfinished orders

## Found by

An independent test of the operator's tools on real processes, run by a model.

## Symptom

A receipt from the registry file stayed `saved`, and no listing showed it.

## Cause

The command resumed such orders only without `--replace`, and a registry export has no marker for the search for orphans.

## Fix

The command resumes the unfinished orders of the file in both modes.

## Cost

None.

## Test

`RestoreContentTest.replacementResumesTheUnfinishedOrdersOfTheRegistryFile`
