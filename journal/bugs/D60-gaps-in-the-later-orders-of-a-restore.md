# D60, D61, D62: three faults in a restore's handling of later orders

**Found by** an independent test of [the fix of K7 and J3](K7-backup-before-an-erased-selector.md), run by a model. No release had D61.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| D60 | A restore returned the matches of a `held` `leaves_only` order, and refused its `--selector` | It asked only about erased orders, but a saved one already erases its selector | It asks about every saved one whose rule lacks the selector, also after an earlier restore has failed it. The retained targets stay |
| D61 | After "stands again", matching writes got 201, and the repetition then purged them | The repetition was a request that scanned after the switch | Its rule and a saved record are stored in the staging database, so it stands from the first request and never purges |
| D62 | A released order was not repeated if its registry arrived in a second restore | Any former database counted as knowing the order | Only one with the order's rule does |

**Cost.** A `held` order still becomes `failed` after the restore, even with its selector.

**Tests.** `LaterOrderRestoreTest`: `selectorOfAHeldOrderOmitsItsMatchesAndKeepsTheRetainedOnes` and `releasedOrderStandsAgainAfterARestoreWithoutTheFormerDatabase`.
