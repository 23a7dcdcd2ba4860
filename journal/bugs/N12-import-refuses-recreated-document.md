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

What is left to try: a keyed tag of the epoch in every revision id that the server computes. It would not help the existing revisions or those of devices.
It changes the id that a retried write must reproduce on a node of another release, and a forged or colliding tag would admit a purged tree, so it was not built for a refusal that loses nothing.

## Cost

None.

## Test

`RestoreContentTest.importReportsARevisionOfAPurgedIdAndStoresItsContentWithoutOne`

`EditRulesTest.retainedRegistryAcceptsTheExportOfARecreatedDocument` has the expected failure.
