# An update after an interrupted purge stopped its node

**Found by** the simulator, once its seeds interrupted consecutive edits of one id (`EditFaults`). No release had the defect.

**Symptom.** `the archive of 4 revisions is not loaded`, in a document with an archived history, an earlier purge of a conflict, and an [unresolved leaf](L14-failed-purge-removes-later-write.md).

**Cause.** An update loads no archive, but storing the abandonment marker tests every leaf's history against the subtree covers.

**Fix.** A blocked edit loads the full history first. That costs one more read for such an edit.

**Test.** `TwoPhasePurgeTest.purgeIsAbandonedInADocumentWithAnArchiveAndASubtreeCover`.

**A wrong check.** About one of 10,000 seeds showed this history: a failed purge names a revision that one copy holds unsaved, a read returns that revision, the second phase arrives, and a later read returns its saved parent.
The guarantees permit it, because the newer revision was purged, and the parent's write got 201. The checker now permits it too, but only for a revision that got no 201 and that the purge named before any read returned it.
A second reader, a model, found that the first form of this exception was too wide: the revision must also stay absent, and the returned one must precede the named one. `SupersededRevisionIsNotReturnedTest` has each case.
Answering 503 to the first read was rejected: it would also stall an erasure order while one node is down.
