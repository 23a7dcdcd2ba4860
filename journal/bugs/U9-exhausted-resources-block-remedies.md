# U9: exhausted resources might block purges, node changes and restores

**Found by** a model, by reading the code behind S7 and S8. Neither lead was reproduced on real processes.

| Lead | Cause and fix | Test |
|---|---|---|
| A member's slow bodies block the purges of other databases | All callers shared one pool; purges now have their own ([S8](S8-slow-bodies-block-revocation.md)) | `ResourceIsolationTest.unfinishedWritesOfMembersDoNotBlockPurges` |
| Full metadata blocks node changes and restores | One limit applied to every command; node changes now always fit, and restores have a reserve of 4 MiB ([S7](S7-index-definitions-block-revocation.md)) | `MetadataLimitsTest.fullMetadataAcceptsRevocationsAndNodeChanges` and `restoreFitsOnceNewDatabasesDoNot` |

A restore still gets 413 if large settings have filled that reserve too.

## Still open: view sources fill the metadata (J25)

Each database stores its own sources, so a view of 1 KB in each of 10,000 databases exceeds the 8 MiB. Further databases and indexes then get 413, and nothing is lost
(`MetadataLimitsTest.expectedFailureEqualViewsOfManyDatabasesFit`). A higher limit would only move the refusal, and every node stores and may send the whole state.
What remains to try is to store equal definitions once, which changes the format of states and deltas.
