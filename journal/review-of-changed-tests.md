# Review of the tests and guarantees that 0.6.0 changed

A wrong test may be replaced only by one as strict. A model that had made none of the changes read those below, and every assertion, limit and setup that a commit after `dcd9690b` removed or altered.
It ran only the tests that it edited, and one mutation. [J37 to J40](bugs/J37-J40-weakened-tests.md) has an earlier review.

## Weakened tests

| Test | Change | Result |
|---|---|---|
| `ErasureOrderTest.selectorOrderSurvivesTheLossOfItsCoordinator` | Its `leaves_only` orders got a pattern instead of `$in`, so no other node resumed an order with hashed equalities | Restored: the seeds use both. It passes |
| `OrderEvidenceTest.orderRemovesAnIndexThatItsNodeDidNotKnow` | A search of the files replaced the last check of the metadata, which the simulator keeps in memory | Restored beside that search. It passes |
| `rxdb-purges.test.js`, a purge after a lost response (`75de2d28`) | The device had to remove the purged record. It now keeps and reports it, which is the cost of [D156](bugs/D156-rxdb-removes-unanswered-creation.md) | The former assertion is an expected failure |
| `FunctionSemanticsTest` (`a9bd836d`) | 11 sources that had to run were required to be refused | `0aa35527` restored 9. The other two are an expected failure: a map function and a helper that call each other run only if they are already stored |
| `routing.test.js` (`2f482926`) | A body no longer has to fail after a long pause of its node, because the fix of [N362](bugs/N362-longpoll-stays-on-paused-node.md) was undone | That commit made it an expected failure |
| `OpenEditBugTest.registryAndHashKeyConfirmOnlyAPurgedId` (0.5.0) | It asserted the leak of [K22](bugs/K22-hash-key-confirms-guesses.md) | An expected failure again |

## Tests that are as strict

| Test | Change | Reason |
|---|---|---|
| The device model (`75de2d28`) | It accepts an unsent RxDB deletion that meets a tombstone | The exemption needs all of the server's leaves to be deleted before the sync, so no document stays that the device deleted. A wider exemption was removed |
| `rxdb-purges.test.js`, two devices after a restore (`75de2d28`) | A revision that cannot be rebuilt is reported instead of replaced | The former assertion required the substitute that lost data (D230). The new one is exact |
| The RxDB tests of `741ee1b3`, and the rule tests of `00f3b52f` | Cases were added | No assertion changed |
| `HandoverTest` (`d8715e5d`) | An unsent order is `running` instead of `saved`. A former primary that serves again ends its link | Both are exact assertions of the new behavior. The second gives up a merge that lost writes, and that no release had |
| `RandomHandoverTest` (`d8715e5d`) | It exempts retained leaves instead of their documents | Narrower |
| `LongChainTest` | The unreadable byte is 5 KB before the chain instead of 50 KB | The read-ahead became shorter. The test fails if the handler of that read error throws |
| `RestoredHoldTest` | A second parameter | The former case is unchanged |
| `LegacyOrderTest` | Its large write is idempotent | The state that it prepares is the same. The timeout that this hid is [M290](bugs/M290-large-writes-wait-for-allocation.md), which has its own test |
| `TwoPhasePurgeTest` | A precondition reads the stored state | The read that it used was the wrong answer of L14. A new test requires its refusal |
| `FullDiskAdmissionTest` | It deletes 7 ready segments instead of 3 | A store keeps more. The test still asserts that the purge lacked space |
| `DesignFenceTest` | The two documents share a bucket | Harder than before |
| `PropertyTransferTest` | It builds the header with the function that a backup calls | No assertion changed |
| `SearchHitOrderTest`, `views.test.js` | They no longer permit an omitted hit, or a refused source | Stricter |
| `OrderEvidenceTest`, `FeedIdRetentionTest` | They stall an order with a range, or with a stored document | Equalities and absent ids are no longer stored, and have new tests |
| `LaterOrderRestoreTest` | Two cases use a registry export of format 5 | Only that format still needs a repeated order. A new case covers the current one |
| `UnreadableSectorTest` | An expected failure became a store that opens, and waits | The former assertion holds. A sole copy still serves nothing until the block is readable or the loss is accepted |
| `UploadRuleTest`, `MoveTest`, `ReshardedOrderTest`, `RestoreBandwidthTest`, `StreamedFindTest`, `LegacyOrderTest` | Expected failures became assertions, or were renamed | Each asserts at least what it expected |
| The device model (`f2a7bce2` and its successors) | A third run has overlapping checks and attachments | The two former runs keep their steps and checks |
| `PurgeRulesTest`, and `needsQuorum` of the history checker | They exclude a scope, and three kinds of request | All four are new |

## Guarantees

These sentences of the [guarantees](../docs/guide/guarantees.md) promise less than those of 0.5.0. Every other change promises as much or more.

| Change | Effect |
|---|---|
| After a purge by revision that ended in 5xx, the document answers 503 to reads too while a copy is unreachable | Less availability, also for a saved leaf, in exchange for the fix of L14 |
| The promises hold "in one cluster" | They no longer extend to a standby, whose page has its own. A forced promotion never kept them (J2) |
