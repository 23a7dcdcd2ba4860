# A restore dropped a document with a purged conflict

## Found by

An independent test of the backup tools on real processes, run by a model.

## Symptom

A conflict was purged, a backup was taken, and the document got 1,200 updates. After `restore --replace` it was missing.

## Cause

A registry entry with exact covers has the document's stem version, because covers cannot name stemmed ancestors. The ordinary merge drops every leaf
at or below that version.

## Fix

`RestoreMerge` looks at the covers that the backup lacks. It keeps the leaf, with a version above the stem version, if no revision of a higher
generation was purged since, or if the only purged path reaches the leaf's generation. Otherwise stemming has discarded the ancestry that decides: the
restore lists those documents and stops before its rename, unless `--drop-ambiguous` is given.

## Rejected options

Ignoring the stem version only if the backup has all covers: one conflict purged after the backup would still drop the document. Returning the dropped
ids in the response: a retry after a lost response would report nothing, so the copy refuses first.

## Cost

Reasoned, not measured: each copy loads a restored state once more. An ambiguous restore must be run twice.

## Test

`RestoreContentTest.purgedConflictDoesNotDropALeafThatWasStemmedSinceTheBackup` and
`possibleAncestorOfAPurgedRevisionStopsTheRestoreUntilItMayBeDropped`
