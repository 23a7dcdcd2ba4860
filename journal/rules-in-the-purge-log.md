# A rule is a hidden record whose every change is a purge record

**Problem.** Every copy needs every erasure rule forever. A rule must reach a peer after its covers: otherwise the peer drops a pending leaf and
returns its parent, although the document is a target. The plain selector of a `leaves_only` order must also leave the files.

| Option | Result |
|---|---|
| A store attribute | Available at once after a start. But attributes are copied into snapshots and never zeroed, and need their own transport and ordering |
| A new kind of cover | Travels for free. But a state without leaves is stored in a record's header, which is never overwritten, and it becomes cold, so a start would scan the registry files |
| **A hidden record with a flag in the key table** | Compaction, snapshots, damage handling and the eraser need no change. The purge record of each change carries the rule in order, and zeroes the former state |

Only the third was built. Its cost is that a copy loads one record for each rule before it serves. With 2,000 rules in 128 copies on each of
three nodes with two workers, `/_up` answered 200 between 0.4 and 1.4 s after the ports opened (three starts, load average about 50 on 32 cores).

**Rules are not documents.** Anti-entropy must not list them as changes, because a fetch would return a phase whose covers the puller lacks.

**Wrong guesses.**
- The design erased a plain selector by replacing it with "no selector". The rule would then leave the rule digest, which would return to an earlier
  value, and responses from before and after a drop could form a quorum. Counting all rules instead would disturb reads at each release of an order
  by ids. So there is a fourth kind, `Erased`.
- Every release first passed a barrier, so that no copy stores it before the covers. One of 8 seeds then failed the release of an order by ids while
  two copies were catching up. The coordinator now reads the rule from a quorum, and only a copy that lacks an existing selector needs the barrier.
- A document that loses its only leaf has the absent digest, and scans of changes skip absent keys. The indexes would have kept its terms, so they
  now read absent keys too (mutation `REINDEXING_OF_ABSENT_KEY`).

**After a plain selector is erased,** a delayed proposal or repair could still carry a match. The design had each proposal list rule ids. It carries
the sender's rule digest instead: one byte without rules, and no growth. The price is a retry while copies differ in their rules.

**A full disk (N152).** A copy that cannot store the successor of a match drops the match, and refetches the document once it has space.
The other two copies hold the successor, so no quorum sees the document absent.

**A purge that lacks space** first held back all later rules. If the copy had also missed Apply, its rule digest stayed behind, and the shard answered no read once another
node stopped (`FullDiskAdmissionTest.purgeThatLacksSpaceDoesNotBlockLaterRules`). A rule now waits only for the covers that name an order.
The suspected blockage of a peer's recovery did not show after a power loss, with or without a missed rule.
