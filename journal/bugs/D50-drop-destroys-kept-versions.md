# D50: `--drop-unresolved` destroyed versions that an earlier `--keep` had retained

**Found by** an independent test, run by a model.

**Symptom.** A backup listed only a second document. The decision for that one destroyed the versions of the first, without listing it.

**Cause.** The decision was not stored, and the deciding backup tested every version again.

**Fix.** The manifest stores each decision with a digest of the document's key and covers. It holds until the version expires, or the document has another purge.

**Test.** `RepositoryDecisionTest.keptVersionSurvivesTheDecisionForAnotherDocument`.

**Cost.** About 50 bytes of the manifest for each kept version. A backup of release 0.5.0 discards the decisions.
