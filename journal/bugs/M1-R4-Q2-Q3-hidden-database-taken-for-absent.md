# M1, R4, Q2 to Q5: A database that does not serve was taken for absent

**Found by** an independent test, run by a model.

| Bug | Symptom | Cause | Fix |
|---|---|---|---|
| M1 | `erase_registry=true` deleted a linked primary | Only `BeginDeletion` checked the link | The request begins with that command, and both commands share `DeletionRules.checkRemovable` |
| R4 | A receipt said `erased` while an abandoned reshard held the record | The audit matched staging databases by the id of their source, which a re-creation changes | It matches the name or the hash key |
| Q2 | With `_users` as a standby, every user got 401 | The lookup knew only serving names | `NameLookup` names each case. Users get 503, and `_metrics` accounts are read from the standby for the monitoring routes only |
| Q3 | After a promotion or deletion, no cluster searched the access log | The same | The search resolves standbys and retained registries, and the command refers to the peer |
| Q4 | The entries of a removed node vanished silently | The command asked only the members | It prints a `gap` for each former disk |
| Q5 | `--id` missed the entries before `restore --name` | It also compared the name | It compares only the keyed hash |

**Cost.** The `gap` of a former disk appears even if that disk never had an entry of the database.

**Test.** `PropertyTransferTest.noCommandRemovesALinkedPrimary`, `SuccessorTest.orderWaitsForTheStagingDatabaseOfADeletedPredecessor`, `SessionEndTest.standbyRefusesNoPasswordAndAdmitsOnlyMonitoring`, `AccessLogRetentionTest`, `AccessLogSettingTest`.
