# `--drop-ambiguous` dropped a live conflict

**Found by** an independent test of the restore fixes on real processes, run by a model.

**Symptom.** One of two branches was edited beyond `_revs_limit` after a backup, and purged. The restore called the other branch ambiguous, and `--drop-ambiguous` removed it, although the replaced database served it.

**Cause.** The merge used only the registry, whose covers cannot name a stemmed ancestor.

**Fix.** After an ambiguous merge, the node reads the replaced database. A revision that is a leaf there is kept, with its attachments. With `--registry` alone no such evidence exists, and the restore still stops and lists the document.

**Cost** (reasoned, not measured). One read for each document of a batch that has an ambiguous one. The merge message between nodes has one more field.

**Test.** `RestoreContentTest.liveLeafOfTheReplacedDatabaseIsNotAmbiguousAndIndexesAreDefinedAtOnce`.
