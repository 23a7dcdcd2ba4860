# U9: exhausted resources might block purges, node changes and restores

**Found by** a model, by reading the code behind S7 and S8. Neither lead was reproduced on real processes.

| Lead | Cause and fix | Test |
|---|---|---|
| A member's slow bodies block the purges of other databases | All callers shared one pool; purges now have their own ([S8](S8-slow-bodies-block-revocation.md)) | `ResourceIsolationTest.unfinishedWritesOfMembersDoNotBlockPurges` |
| Full metadata blocks node changes and restores | One limit applied to every command; node changes now always fit, and restores have a reserve of 4 MiB ([S7](S7-index-definitions-block-revocation.md)) | `MetadataLimitsTest.fullMetadataAcceptsRevocationsAndNodeChanges` and `restoreFitsOnceNewDatabasesDoNot` |

A restore still gets 413 if large settings have filled that reserve too.
