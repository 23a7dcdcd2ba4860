# Orders as jobs, with a decision chosen by Paxos

## Problem

An order of 0.4.0 was about 2,600 lines of chained futures without a phase. It purged while it scanned, so it could fail after it had removed documents, and even after
`saved` (K8). It stored plain ids and selectors (P37, N37). It refused only content that it took for older than itself, so an RxDB client wrote an erased record back without any fault (G3).

## Decisions

**Orders stand until they are released.** No server can tell a device's stale record from a new one. `"standing":false` releases before the receipt says `saved`, so that a program can wait for
`saved` and then create the id again, as it did before. The price: after a release, a delayed write from before the order is admitted like any other.

**Where the decision is stored.**

| Option | Result |
|---|---|
| The metadata group | Its outage would leave documents blocked |
| A revision-checked update of a hidden document | No compare-and-set: across faults two updates are both saved, as conflicts |
| Paxos messages between the three copies | Needs acceptor state in recovery, reseed and moves |
| Disk Paxos on a grow-only set of leaves | Needs no new message, but one document for each batch, a way to find the current one, and their removal |
| Disk Paxos on two documents whose value is the maximum of their leaves | Chosen. A write supersedes its parent, so nothing accumulates, and a conflict is harmless |

A new owner writes the token and reads the state; an owner writes the state and reads the token. A new owner stores the state that it read again before it acts: that state may be a delayed write that was never chosen.
Only the batch has such a store. An order's record only grows and its effects are idempotent, so an order by ids pays for no token.

**A batch has the orders of one scan.** If two batches overlap, the second can omit a leaf because it has a pending child, which the first then drops. Two Prepares of one batch would have the same gap.
So the next scan waits for the running batches, or fast scans would make every batch a single order.

**The submission and the batch share one scan.** A request that gets 400 must store nothing, so it asks the batch's node for a scan before it stores the order. That node keeps the result for 30 seconds.

**At most 200,000 matches.** The decision is one document, at 32 bytes for a target. Pages of targets would lift the limit, but Prepare returns its matches in memory too. 0.4.0 had no limit, because it purged as it went.

**A release is a job.** Its request is stored first. Otherwise a crash would leave some shards released, with a receipt that says `standing` and names nobody.

## Wrong guesses

- The first version recorded only the decision's counts in the order, and let a restored database scan again. A restore that interrupted Apply between two pages of covers then gave receipts with 844 or 588
  of 1,100 purged documents. The order now stores the whole decision, and the new scan adds to it.
- The accepting node passed the plain ids with its purges. A stream of orders for one id then kept that id in the purge log, so N37 remained. It now passes only ids that never existed, which no copy could supply to the purge feed.
- A resumed order of 0.2.0 was run with the comparison of code points. Its range `"A"` to `"b"` then purged `Miller`, which it had never matched. Such an order now fails before its scan if it has a range or a negation.
- The search for abandoned jobs was expected to find every restored order. A registry export has only the receipt, so the restore still has to mark a `running` one as unfinished.
- With the batch's first node down, each request waited 8 seconds for its timeout. Requests now skip unreachable nodes.

## Evidence

`OrderProtocolTest` crashes the owner before and after each of Scan, Prepare, Apply and the release, and the other two nodes save the order. Each of the seven patches in `OrderMutations` makes its scripted test fail.
`PaxosJobStoreTest` lets three owners compete under lost and reordered messages. The speed of orders was not compared with 0.4.0.
