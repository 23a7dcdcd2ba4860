# `import` refuses the revision of a re-created document

## Found by

An independent test of the operator's tools on real processes, run by a model.

## Symptom

An id was purged, created again and exported. After the database was deleted and created, `import` reported that line as purged.

## Cause

A revision that attaches to no stored tree is refused if its id was wholly purged.

## Fix

None; the line is reported, and is stored without its `_rev`. A revision id does not show its epoch, so the line has the same form as a descendant of
the purged tree, which must be refused. A backup keeps epochs, and restores the document.

## Rejected options

Admitting generations above the purged one, which a device's edits of the purged tree reach too. Recomputing the hash, which works only for a document
that was never updated.

## Cost

None.

## Test

`RestoreContentTest.importReportsARevisionOfAPurgedIdAndStoresItsContentWithoutOne`

`EditRulesTest.retainedRegistryAcceptsTheExportOfARecreatedDocument` has the expected failure.
