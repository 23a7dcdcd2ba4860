# J12: the manual contradicted the system and itself

**Found by** independent tests, run by a model, and a reading of the documents by a model.

**Symptom.** The manual told the operator to destroy the backups and repositories of a former `q` after a `reshard`, although they stay restorable. Smaller statements were false too:
that `q` is fixed, that a renewed certificate needs a restart, that an edit of a purged revision gets 403, that `limit=0` counts exactly under a blocking hold, and that catch-up never competes with requests. The sizing omitted replaced index files.

**Cause.** A change updated the page of its feature, but not the other pages that repeated the fact.

**Fix.** Each statement was corrected where the system is right.

**Test.** None reads the manual. On a local cluster, a file and a repository of `q=4` were restored after a `reshard` to 32, without a document that was purged after it.
The status codes, the rights of partition users and the entries of the access log were checked on that cluster too.

**Cost.** None.

## Measurements

In those independent tests, `bin/scenario heal` and `bin/scenario failover` each passed three of three unchanged runs at commit `7e15368a`, on an idle machine of 32 cores. They were not repeated for 0.6.0.
In `heal`, the worst second of read p99 from the split on had 26, 40 and 35 ms, and convergence took 24, 24 and 37 s. One healthy second before each split had 69 to 114 ms.
The earlier, shortened runs of [`heal`](../heal-and-rebuild.md) and [`failover`](../write-tail.md) had missed the limit.
