# Erasure rules between copies and in queries

**Problem.** Storing a rule reads no document, so the copy that took no part in Prepare may hold an unsaved match. That leaf may have replaced a saved parent.
Dropping it is the only change that returns a copy to an earlier state, which cursors, barriers and confirmations all assumed to be impossible.

The design came with a randomized model of one shard. The code departs from it in four places. A variant of that model with all four passes 1,000,000 seeds.

| Subject | The design | The code | Why |
|---|---|---|---|
| Fetch | Carries the puller's rules | Carries a hash of their ids. A source with another hash returns nothing, and pulls from the puller | A message must not grow with the rules, and a rule must not overtake its covers |
| Recovery | Purge logs; both peers pull from the copy; documents | Purge logs; the copy tests the leaves that its peers have not pulled; documents | A peer that is far behind, or has a full disk, would stall the recovery |
| Query | Repeats if the rule digest changed during barrier or confirmation | A round with such a change passes no barrier. The query declines if a leaf was dropped or pending since before the barrier | The code evaluates before it confirms, and the confirmation itself can drop the returned leaf. A search of 3 s would never finish with one batch a second |
| Prepare | Fails if a refetch is outstanding at its end | Repeats its listing if a refetch was outstanding at any time since the pull | See the second counterexample |

## Wrong guesses

1. *Testing the own leaves after each round of a recovery is enough, so documents need not wait for both purge logs.* The model failed at seed 2,672. An empty disk fetched the
   match from the third copy before it had the rule, and then dropped it. The third copy took that cursor as proof that the match was saved. By the same argument, the target of
   a move has such cursors from its pre-copy. So the cursor of a recovering copy confirms nothing.
2. *One check for refetches at the end of Prepare is enough.* The variant failed at seed 868,404. A leaf that violated an earlier rule hid a saved match. The peer's pull dropped that leaf, and
   a concurrent round finished the refetch before the check. The match was then dropped without being a counted target.
3. *A peer that can pull from the scanned copy can prepare.* With fetches blocked in the other direction, Prepare chose that peer in 2 of 8 seeds, and failed with its rules `BLOCKED`.
   It now exchanges changes in both directions before it blocks anything.

## Other options (reasoned, not measured)

| Decision | Rejected | Why |
|---|---|---|
| Refetch up to 64 listed keys for each peer. Beyond that, compare all digests once, after the catch-up | Reset the cursor at each drop | No barrier passes during a comparison of the whole shard, and Prepare under load would cause one |
| The copy scans itself, in ordinal order, and keeps no state | The change feed, with a quorum read of each row | An update repeats a row, so an exact count needed a set of all keys. The coordinator now holds at most `max_matches` + 1 matches for each shard |
| A copy with a pending leaf declines every query except those by key and of local documents | Test the rows | A count loads no row, and no test of rows finds a missing one. Receipts are local documents, so an abandoned batch is still found |
| A reseed lists the rules after the registry | Rules as ordinary changes | A page of changes may need a fetch before the page with the rule, and that fetch needs the rule |

**Known cost.** Two copies exchange documents only while they have the same rule ids. A copy that is behind on purges is no source until it has applied them.

## Evidence

`RuleSyncTest` and `RulePrepareTest` script each race, and each of the 18 `RuleSyncMutations` makes one of them fail. `FETCH_IGNORES_SOURCE_RULE` fails only a direct assertion:
the model's schedule needs two concurrent rounds on one link, which the code never runs. `PREPARE_IGNORES_REFETCH` also has to remove the exchange before the block, which causes the same drop earlier.

The first version of `bin/simulate --orders` found no wrong response in 2,800 seeds, but that meant little: without refetches it first failed at seed 94, and without the source's test of a fetch
not in 100 seeds. Its orders often had not been saved when the faults ended, and later requests could repair the document. It now gives the unsaved write a document and a patient of its own, delays single links, and
compares the copies after each such order. Both mutations then fail at seed 5. In 2 of those 2,800 seeds, a copy still held bytes of an attachment upload that a standing order had refused.

The second version ran 5,200 seeds, or 107 simulated hours, without a wrong response or a lost write. One seed halted a node: on a full disk, the refusal of an order's record was thrown
in a task that treats exceptions as fatal. Release 0.4.0 has the same call. `OrderRecordSpaceTest` covers the fix.

Within 200 seeds, the random runs notice 6 of the 14 mutations that `RuleSyncTest` covers. They miss the three of recovery, `CURSOR_IGNORES_NEW_RULE`, `FETCH_IGNORES_SOURCE_RULE`,
`QUERY_IGNORES_RULE_DIGEST`, `VOLATILE_REFETCH` and `REFETCH_IGNORES_OVERFLOW`. For those rules the evidence is the scripts, and in part the model. The speed of the scan was not measured.
