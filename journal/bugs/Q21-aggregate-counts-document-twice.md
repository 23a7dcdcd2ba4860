# Q21: `_aggregate` counts a document twice

**Found by** an independent test, run by a model.

**Symptom.** Ids that were purged and created again during the request had the count 2.

**Cause.** The scan resolved its ordinals late, and a purged key's ordinal had passed to another key.

**Fix.** `OrdinalSnapshot` records a hash of each listed key, and omits an ordinal whose key has changed. Pinning the ordinals would delay receipts. `StateScan` may repeat a state, which a merge ignores, and a feed tests each loaded id.
Backups and the standby's stream also miss no key: it loses its ordinal only after its state is a cold entry, the scan reads those last, and no merge drops one.

**Test.** `OrdinalSnapshotTest`; `ColdKeyTest.exportsEveryCoverEvenIfOrdinalsAreReusedDuringTheScan`.

**Cost.** 4 bytes for each candidate during the request.
