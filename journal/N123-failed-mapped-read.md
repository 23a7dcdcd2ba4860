# N123: a failed mapped read stops the node without invalidating its marker

**Found by** a review of the libraries, run by a model.

**Symptom.** A read of a truncated file throws `InternalError`, not `IOException`.

**Cause.** The JVM reports SIGBUS that way.

**Fix.** No read accesses a mapping. A cached read calls `mincore` and then `pread`, and leaves a failure to the blocking read. That one has an index rebuilt, so the node does not stop again
after each start. For a truncated log it invalidates the marker and stops the node, and the next start repairs the log.

**Failed attempt.** Catching the error around the copy passed several test runs, and then failed one: the JVM raised the error after the method had returned.
A handler for the whole loop was rejected too, because a future can absorb the error in the middle of a change.

**Cost.** Two system calls for each cached read. Random reads of 1,500 bytes took 3.5 us instead of 0.7 us, in one run on a loaded machine.
A search leaves the event loop after 256 probed pages instead of 2,048.
Three alternating pairs of `DOCUMENTS=500000 bin/measure-workload . out capacity:closed:20:15` on 32 shared cores gave 93,000 to 135,000 requests per second before, and 72,000 to 113,000 after.
The ranges overlap, but the least disturbed pair lost 18%, at 127 instead of 102 us of CPU per request.

**Test.** `LinuxFileSystemTest.mappedReadThatFaultsLeavesTheErrorToABlockingRead`. It truncates the file; a device error was not injected.

## Unreadable log sectors

**Symptom.** Each read of one stopped the node, and the scrubber skipped the rest of the log.

**Fix.** A failed read is repeated block by block. A block that fails again is damage: its records are fetched from the peers, and compaction overwrites it.
More than four such blocks in one read still count as a failure of the device, which stops the node or ends the scrubber's pass.

**Cost** (reasoned). A transient error that occurs twice discards the block's records. Without a peer, they are reported as lost.

**Still open.** A node does not start with an unreadable block in or after its last batch, because that block may hold acknowledged writes. The scrubber only logs a read error in a registry file.

**Test.** `UnreadableSectorTest`, on a simulated disk. The start with an unreadable last batch is expected to fail.
