# Access log

**Problem.** Nothing recorded who read which patient's documents.

| Question | Options | Choice |
|---|---|---|
| Where? | A replicated database; files on the node that received the request | Files. A replicated write for each read would cost more than the read, against a budget of 10% |
| Sync before the response? | Yes; in the background | In the background, every 100 ms. Otherwise each read would wait for a disk. A marker file turns a crash into a `gap` entry |
| An unwritable log? | Drop entries; refuse requests | Refuse, except purges and administration, whose entries wait in memory |

Only the choices were built.

**Cost.** Three nodes of 2 workers on 9 cores of a machine at load 70, 200,000 documents, the plain workload in a closed loop, alternating steps of 10 s:
147, 139 and 109 us for each request without the log, and 126, 133 and 137 with it. The noise exceeds the budget, so this shows neither that it is met nor that it is missed.

A profile resolves it. Three nodes of 2 workers and the generator on 8 cores, 200,000 documents, the main workload in a closed loop at 23,000 to 24,000 requests a second, three profiles of about 30,000 samples:
the recorder and the writer had 4.3%, 4.1% and 4.1% of the samples outside the JIT compiler. That omits the garbage collection and the kernel's write-back that they cause.

**Limits.** A search scans the files. While the log is unwritable, the entries of purges and of refused callers are dropped above 32 MiB, and a `gap` follows.
