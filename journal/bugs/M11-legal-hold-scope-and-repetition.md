# M11, M12, M30: three faults in the placement of a legal hold

**Found by** independent tests on real processes, run by models.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| M11 | A hold counted a deleted document, and `_purge` removed it | The hashed half of its selector was tested as a decided rule, which skips empty tombstones | It is tested as an undecided one, like the count | `LegalHoldTest.holdCoversTheTombstoneThatItCounts` |
| M12 | Overlapping requests for the same hold got 409 | Each built the hold with its own time, and the metadata compares the whole JSON | After a conflict, the request compares itself with the latest stored hold | `LegalHoldTest.overlappingRequestsForTheSameHoldSucceed` |
| M30 | An equality beside a nested range was stored as text | Only top-level members and `$and` were split | Nested objects are split too | `SplitSelectorTest` |

**Cost.** A hold of 0.5.0 with such a nested selector keeps its text, and a repetition of its request gets 409. An equality inside `$elemMatch`, `$or` or `$not` with a range stays text, because it is no conjunct.
