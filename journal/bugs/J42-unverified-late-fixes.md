# J42: the last fixes of 0.5.0 had no independent check

**Found by** a reading of the release's history by a model. No bug was reproduced.

| Fix | What was run on 0.6.0 |
|---|---|
| An edit lost after a forced promotion (`dda5ee02`) | `StandbyTest`, and ten runs of an independent random test on real processes, run by a model, with forced promotions, rejoins and kills. None lost such an edit |
| Backups of a former `q` (`34aeb479`) | `RepositoryTest.purgesAfterAReshardReachEarlierBackupsWhichStayRestorable`, and the same runs, which mixed reshards with restores |
| [N511](N511-counts-reveal-blocked-documents.md) | Only its own tests in `LegalHoldApiTest` |

That check did not include [N510](N510-state-between-function-calls.md) or [N512](N512-unbounded-view-batch.md). The random test cut off no node within a cluster, which the first bug needs.
