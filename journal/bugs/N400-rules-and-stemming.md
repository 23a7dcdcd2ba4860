# The parent of a dropped leaf, and the stem version

**Problem.** The model of erasure rules has no stemming. A stem version asserts that a state has every current leaf at or below it. When a rule drops
an unsaved leaf, or makes it pending, its copy lacks the saved parent. If that is an old conflict, the next merge removes it from all copies as stemmed.
`PendingLeafTest.parentBelowTheStemVersionSurvivesItsDroppedChild` fails without either half of the fix.

| Option | Result |
|---|---|
| Raise the parent's version on its holders, as a purge of an unknown revision does | They never learn of the unsaved leaf |
| Keep the dropped leaf without its content | A third kind of leaf, which copies must agree to remove |
| Reset the stem version for pending and dropped leaves | A leaf becomes pending before the two preparing copies have synced. A stemmed ancestor on the lagging one would return as a conflict, even if the order is cancelled |
| **Reset it only for a drop. While a leaf is pending, exempt the revisions in its history** | Chosen |

**Why the reset is safe** (reasoned). A leaf is dropped without a cover only if Prepare did not see it, or saw its descendant. The two preparing copies
have then exchanged their states, so neither holds a stemmed ancestor, and the refetch restores their stem version. A copy that holds the parent, or a descendant of it, does not reset.

**N400.** An unsaved match whose parent no copy stores could spread to all three copies while it was pending. All three then reset,
and an old disk returned an ancestor beyond `revs_limit` as a conflict. `PendingLeafTest.oldDiskReturnsNoStemmedAncestorAfterEveryCopyDroppedAMatch` failed on all 8 seeds.

| Option | Result |
|---|---|
| Skip the reset after a refetch from both peers | After an overflow of its refetches, a copy does not know when that is. A wrong skip loses a saved write |
| Skip it if any ancestor of the dropped leaf is a leaf | Does not cover a new branch, and a delayed message can still supersede that ancestor |
| Replicate a second stem version with each pending leaf, merged by maximum | Two pending siblings can each rely on the state that has only the other, although both states lack the parent |
| **Each copy records its own stem version in a leaf that is pending on arrival, and a drop returns to that** | Chosen |

Such a leaf has superseded nothing on that copy, so the earlier assertion still holds. A leaf that was ordinary first records 0. A drop lowers the records of the other
pending leaves, which may have relied on the dropped one. The record differs between copies, so it is stored but not part of the digest.

**Mutations.** The model's `proposer_skips_comparison` has no failing script here either: the proposer's second test of the rules already refuses each such case
that could be constructed. `id_order_skips_comparison` cannot occur at a proposer, which locks the key, so its script removes the peers' comparison.

**Random check.** A temporary simulator test ran 300 writes, reads and queries and four rules for each seed, under all faults. Seeds 1 to 6,000 passed.
`bin/simulate --orders` replaces it.
