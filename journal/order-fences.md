# Fence numbers for selector orders

## Problem

[Suppression entries](suppression-entries.md) left three gaps with one cause: nothing recorded whether a write preceded an order.

1. The message of a dead coordinator could arrive after the order's last search. That search also ignored documents with one leaf, so it
   missed an unacknowledged create on a stopped copy.
2. A late matching conflict failed the order, because a saved conflict from after the order looked the same.
3. The guard refused a branch from a revision that was superseded after the order.

## Options, judged on paper

| Option | Verdict |
|---|---|
| Fence messages per sender in the transport | Closes only the first gap, and not for a write that a stopped copy holds |
| Purge every match until the order is `erased` | An order stays `saved` for as long as a node is down, and would destroy a returning patient's new records |
| Each copy remembers its update sequence at the order | Anti-entropy gives the late leaf a new sequence on every copy before the search |
| A counter in the metadata | Each raise distributes the whole state, and `saved` would wait for the metadata group |
| **A logical timestamp in each write and leaf, and a lower bound on each copy** | Chosen |

## Why it works

After its scan an order writes its entry with the counter's value *n*, allocates *F* > *n*, makes *F* durable on two copies of every
shard, and only then is `saved`.

- A coordinator learns numbers only from refusals, so a write from before the order has at most *n*.
- Two copies admit each write, and one of them has *F*. So a write that starts after `saved` has at least *F*.
- The search of a copy follows a barrier, which gives it *F*. No leaf below *F* originates there afterwards. So the search runs right after `saved`, over
  seconds of changes. The audit of the bytes starts after the search, which may have purged.
- The number of an external revision is taken before its test, and a refusal repeats the test. That replaced the test after the write, which died with its coordinator
  and skipped an edit of a leaf that became a branch while it stalled.
- A branch point whose children all have a number above *n* was superseded after the scan.

The counter is that of the backups, so entries keep their format, and a restore only clamps the numbers to its backup's.
It advances about once a second at most. With a raise for each of 50 orders a second, a write slower than 20 ms would be refused on each
attempt, and the counter would overflow within two years. The clock sets only that pace.

## Cost

A write carries one more byte in each message, and four once its database has had a selector order. A leaf then stores 7 bytes, and about 5 more for each
further number in its history, up to 16. After a raise, each node resends the writes that it starts before its first refusal returns. A selector order waits up to one second for a
shared raise. Orders by id are unaffected.

## Holes found on the way

- The scan took a row from one copy, and its leaves from a quorum read. If only the scanned copy held the match, the scan passed it. It now repeats the batch.
- A delayed read repair, fetch response or interim response could deliver an unsaved leaf after its only disk was lost and recovered, where no search finds it.
  The receiver now drops them if it knows a newer incarnation of the source.
- A restored database starts without a fence, so its new writes look older than a restored order that is still `saved`. Such an order fails on a match instead of purging.
- A purge or stemming can remove the first child of a branch point and leave a later one. The numbers then prove nothing, and the guard refuses.

## What cannot be done

- A request that is delayed before its coordinator, or whose coordinator lives and resends it after a refusal, is concurrent with the order. It is the same bytes at the same
  time as a new write, which must be stored.
- An unsaved matching child of a saved leaf supersedes that leaf when its copy returns, before any search can run. The purge of the child then leaves no leaf: the result of the edit, followed by the order.
- A write that a client bases on the late leaf, between its return and its purge, is a saved write from after the order, and stays.

The guard still refuses a legitimate branch if its branch point is more than 16 numbers back in a history, is an ancestor of a purged revision, or was superseded between a restore and the next
selector order; or if a restore lost the period of the order. In the last case it must: the lost tombstone of revision 1 and a child that a device pushed later leave the same tree as an edit of a leaf.
