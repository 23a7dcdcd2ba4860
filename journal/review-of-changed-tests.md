# Review of the tests and guarantees that 0.6.0 changed

A wrong test may be replaced only by one as strict. A model that had made none of the changes read those below, and every assertion, limit and setup that a commit after `dcd9690b` removed or altered.
It ran only the tests that it edited, and one mutation. [J37 to J40](bugs/J37-J40-weakened-tests.md) has an earlier review.

## Weakened tests

| Test | Change | Result |
|---|---|---|
| `ErasureOrderTest.selectorOrderSurvivesTheLossOfItsCoordinator` | Its `leaves_only` orders got a pattern instead of `$in`, so no other node resumed an order with hashed equalities | Restored: the seeds use both. It passes |
| `OrderEvidenceTest.orderRemovesAnIndexThatItsNodeDidNotKnow` | A search of the files replaced the last check of the metadata, which the simulator keeps in memory | Restored beside that search. It passes |
| `rxdb-purges.test.js`, a purge after a lost response (`75de2d28`) | The device had to remove the purged record. It now keeps and reports it, which is the cost of [D156](bugs/D156-rxdb-removes-unanswered-creation.md) | The former assertion is an expected failure |
| `FunctionSemanticsTest` (`a9bd836d`) | 11 sources that had to run were required to be refused | `0aa35527` restored 9, and `2fae847c` another. The last is ambiguous, and runs only if it is already stored |
| `routing.test.js` (`2f482926`) | A body no longer has to fail after a long pause of its node, because the fix of [N362](bugs/N362-longpoll-stays-on-paused-node.md) was undone | That commit made it an expected failure, and `af85b6f8` an assertion again |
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

## Changes after `de440a69`

Another model that had made none of them read every line that these commits removed from a test, and repeated the new tests that use processes, sockets or timers.

| Test | Change | Result |
|---|---|---|
| `FunctionSemanticsTest` (`2fae847c`) | It lost the expected failure for a validation before an unused function that throws, although [X220](bugs/X220-helper-replaces-computed-validation.md) remains there | **Restored** |
| `FunctionSemanticsTest` (`2fae847c`) | A stored source with only a helper no longer had to fail, because 0.5.0 ran it | **Added again**: it is refused if new, and emits nothing if stored |
| `AuditProgressTest` (`ac6cfb7a`) | It no longer waited for the first promotion to finish | **Restored.** It passes |
| `FunctionSemanticsTest` (`2fae847c`) | Five sources that had to fail must run. A map whose source ends in the assignment of its helper must be refused | The assertions are exact, and the validations still refuse the invalid write. CouchDB would run that helper |
| `TwoPhasePurgeTest` (`d3f2c346`) | An expected failure became a test that required 503 | `9b2ed041` undid that fix, and restored the expected failure |
| `FeedIdRetentionTest` (`b74ecffe`) | At its crash point there is no order and no cover, instead of both | The order is stored later. A second test crashes the node after that, and has the former assertions for all ids |
| `FenceTest` (`5837a63a`) | The removal follows the uncommitted declaration | A lock excludes the former order, which `LostQuorumCheckTest` asserts. The final assertion is unchanged |
| `TimelinesTest` (`b60f691a`) | Two expected failures became assertions, and their setup calls the fix | `RestoreTimelineTest` shows that the server calls it too |
| `routing.test.js` (`af85b6f8`, `2014e231`) | The node is paused, instead of failing its probes | Failed probes equal a full connection pool, in which the feed must now survive |
| `PurgeFeedTest`, `FullDiskStoreTest`, `SearchHitOrderTest`, `LaterOrderRestoreTest`, `rxdb-purges.test.js` | Expected failures became assertions | Each asserts at least what it expected |
| `StreamedFindTest`, `RestoredReceiptTest`, `RestoredHoldTest`, `TransientReadErrorTest`, `DesignEditTest`, `TopologyRoutesTest`, the fixtures | Further cases or arguments | The former cases are unchanged |

**Without their fixes,** 5 of the 6 new cases of Q18 fail, and 27 cases of X220. The sixth, `movedHitIsOmittedOnceAHoldBlocksIt`, guards the new temporary file.

**A race.** With stalls of 250 ms injected into the event loop, "a continuous feed fails after a long pause of its node" failed 4 of 16 runs: a second attempt of a read could pause another node than that of the feed.
The test now pauses the node that answered, and the fixture's reads bypass the handlers. It passed 48 of 48 such runs.

**Two older races** showed with delays in `fetch`. A pull could report an upload whose response `loseResponse` was about to drop, which failed two tests; the device is now offline from the start of that upload.
Four tests wrote to the server before the first longpoll of RxDB had arrived, which starts at `now`; they now wait for it. No assertion changed.

**A setup that depended on the schedule.** `AuditProgressTest.copyThatMovesDuringAnIndexRewriteBlocksNoOtherShard` needs an order that waits for the pause after a slow rewrite. At seed 1 there was no such pause any more, so the order was erased before the move.
The setup now repeats until the order waits. The seeds and the assertions are unchanged, and all 8 seeds fail without the fix of C350. The model that reviewed the other changes made this one.

## Guarantees

These sentences of the [guarantees](../docs/guide/guarantees.md) promise less than those of 0.5.0. Every other change promises as much or more.

| Change | Effect |
|---|---|
| After a purge by revision that ended in 5xx, the document answers 503 to reads too while a copy is unreachable | Less availability, also for a saved leaf, in exchange for the fix of L14 |
| The promises hold "in one cluster" | They no longer extend to a standby, whose page has its own. A forced promotion never kept them (J2) |

After P76's last fix, `ConsumerRegistrationTest.feedWaitsForTheOnlyCopyThatHasNotMoved` asserted that bug at feature level 6. A review found that its replacement no longer guarded W19, so it now runs at level 5 beside the new test.
