# One declaration for the properties of a database

**Problem.** Six places listed the properties that a backup, restore, reshard, deletion or standby copies. A property that a list lacked vanished, and signed receipts became wrong
([R1, R2, X7](bugs/R1-R2-X7-C2-properties-lost-by-lifecycle-operations.md)).

**Decision.** `DatabaseProperty` declares each kind, and `PropertyTransfer` switches over kinds and operations without a default. From feature level 6 on, the metadata refuses an undeclared name.
The files of earlier releases lack some properties, so a restore without `--replace` unites them. With `--replace` the serving database decides, or an old backup would bring back a repository that the operator has removed.

**A deleted database without purges** left nothing, so its properties had no place.

| Option | Result |
|---|---|
| Always retain an ordinary registry | Rejected: creating the name with another `q`, or restoring another database under it, would newly get 409 |
| Cluster properties by name | Rejected: the search of the access log and `restore --name` need the hash key too |
| A registry that is marked as empty, and that a successor replaces if it cannot inherit it | Chosen |

**Not copied.** A standby does not follow the erasure fields, because a peer of 0.5.0 would try to apply them forever. They only make orders faster, and the first order after a promotion adds them again.
A registry export holds no devices, because their ids name partitions.
