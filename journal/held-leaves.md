# An order records the leaves that a hold covers

## The problem

A hold covers only a document that has a leaf. After the restore of an earlier backup into another cluster, the database can lack the held revision of a target that an order retains.
Any purge of that id then removes the revision from every later backup. Release 0.6.0 inferred the lack from generations, leaf markers, hold names and state hashes, in six sets and maps.
Five fixes ([D313](bugs/D313-order-purges-missing-held-document.md), [D382](bugs/D382-order-purges-target-of-another-hold.md), [D402](bugs/D402-second-order-destroys-missing-target.md),
[R401](bugs/R401-unrelated-hold-retains-reverted-target.md) and [R403](bugs/R403-recovered-target-stays-retained.md)) each left a case open or caused the next one. Nobody had recorded which revision was held.

## The design

- Each attempt to purge the deferred targets adds their held leaves to the order's rule: the id hash, the epoch and 31 bits of the revision's hash. That is 13 bytes per leaf, and nothing for other orders.
- A target is *missing* if it has neither a recorded leaf nor that leaf's purge. The order retains it while a hold may cover that leaf.
- The copies admit only the purge of the first order for which the target is missing. A further order learns that order's id from the refusal, copies its leaves and hold names, and repeats its attempt once those holds have ended.
- A restored target without a record counts as missing. That applies at feature level 6, and to a backup of a standby, which gets rules without their leaves because it may run at level 6.

## Options

Only the chosen one was built.

| Option | Decision |
|---|---|
| The leaves in the order's record, whose JSON 0.6.0 would ignore | Rejected: 200,000 targets would add megabytes to a record that each update rewrites and each listing reads, and the copies could not test them |
| The leaves as further keys of the rule, which needs no new format | Rejected: 0.6.0 would count them as targets, and only a hash pattern would tell them from keys |
| The covering holds of each leaf too, as the design review proposed | Rejected: it adds an entry for each target and hold. Its gain is that a selector hold of another target of the same order would not retain a missing one |
| The copies decide which holds may cover a missing leaf | Rejected: each placement of a hold would rewrite the rule of every held order, and level 6 needs the test in the coordinator anyway |
| Record only the first state | Rejected: a second disaster would lose an earlier revision that a hold covered in between. Recording each held state can instead retain a target too long, which the receipt shows |
| Let D402's filter also select the keys that a rule marks as missing | Rejected: a second order would still read every unfinished receipt. The refusal names the one order that matters, so that scan is deleted |

## What failed

- The first version trusted a restored revision if no attempt had examined the target yet. An order that was exported between its deferral and that attempt then purged the held revision. Such a target now counts as missing unless a hold covers it.
- A selector order purges through its rule, which no copy can refuse. It destroyed the held revision if it matched the restored earlier one. The scan now defers each match that another order retains.
- With two retaining orders, a restore asked only the first rule that the copy had received whether the target was missing. A later selector rule then dropped the held revision. Release 0.6.0 has that bug too.

## The model test

`RandomRestoreTest` runs 32 random edits, pushes, purges, orders, holds, backups, restores and reshards on two ids. It has no faults, standby, repository, deletion or `--keep`.

| Generator | Release 0.6.0 | With held leaves |
|---|---|---|
| Uniform operations and scopes, three ids | 0 of 150 seeds fail | 0 of 150 |
| First writes, then holds and orders; selectors mostly match a stored leaf | 4 of 80 | 1 of 80: the last bug above. After its fix, that seed and 300 further ones pass |

The first generator almost never restored a backup while an order retained a target. Only the run on the known bugs of 0.6.0 showed that it tested nothing.

## Cost

One run each of a selector order with 50,000 held targets among 300,000 documents, on three nodes of one machine with a load average near 150. The figures are the nodes' CPU seconds.

| Step | 0.6.0 | With held leaves |
|---|--:|--:|
| To `saved` | 24.1 | 24.1 |
| To `held` | 19.3 | 19.9 |
| From the release of the last hold to `erased` | 89.5 | 35.1 |

The cause of the last difference was not investigated.

## What remains

- A held document that no order retained is not protected while the database lacks it. Neither is the target of an order that had not deferred it at the export, unless the order is by ids and the restored state has no leaf and no purge, or a leaf marker.
- A retained target that 0.6.0 restored has no record, so later holds by selector also retain it.
- At feature level 6, a second order by ids marks the target as missing at once, because a copy of 0.6.0 would admit its next purge. Every hold by selector then delays its receipt.
