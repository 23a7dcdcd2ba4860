# History checks for standing orders

**Problem.** With standing orders, `bin/scenario faults` reported 11,008 of its 424,659 responses as undocumented 403s, and checked no refusal or release.
Each selector order also matched one body of one idle document, so no write ever raced an order.

| Option | Result |
|---|---|
| Send `"standing":false` | Not built: it leaves the default untested |
| A separate database for orders | Not built: its matches would meet no conflict, purge, replay or feed |
| A fifth of all writes use one of four shared subjects, and the orders select those | Chosen. One round has about 80 selector orders, 3,300 refusals by them, and 1,300 saved writes after their releases |

No response lists an order's targets. `OrderTargets` derives the certain ones (a match that is a leaf throughout) and the possible ones (an unrefused match without an
acknowledged child). Before, a possible target excused every later loss of its document; now the excuse ends at `saved`, and `target_count` must cover each document that needs it.

**Findings**
- `--moves` made intact copies refuse service. A cluster that shrank to three nodes dropped its witnesses. When it grew again, each store compared
  their answers with its counter at process start, and took its own later counters as proof of a rollback. `WitnessSelectionTest` reproduces it.
- `--partitioned` reported 46 `_find` responses as out of order. The checker was wrong: an unsorted response lists last the documents that changed meanwhile.
  It now requires the order of the unchanged documents only.
- While nodes restart every few seconds, selector orders stay `saved` (up to 472 s). Without restarts, two became `erased` under load after 75 and 90 s.
  A restart [renewed the minute](bugs/J23-restarts-renew-the-minute-for-chunks.md) for which a copy retains unused attachments.

**Receipts in 0.6.0.** The checks read only `state`, `standing` and the final `target_count`. `ReceiptChecks` now covers every member in every state, also in lists, and `ReceiptCases` has a wrong value for each.
The history records the routing table, the user and the public key for that. A selector's `target_digest` must be that of the certain targets and some of the possible ones; with over 14 of those it is not searched.
Not checked: that `owed` and `unerased_disks` are complete, because the history does not know which node held what, and the members of holds, which the workload lacks. Two rounds, with moves and with partitions, had no violation of it.
