# N123: a failed mapped read stops the node without invalidating its marker

**Found by** a review of the libraries, run by a model.

**Symptom.** A read of a truncated file throws `InternalError`, not `IOException`.

**Cause.** The JVM reports SIGBUS that way.

**Fix.** None; the bug is open.

**Rejected.** Catching the error around the copy passed several test runs, and then failed one: the JVM raised the error after the method had returned. That change was undone.

**Cost.** None.

**Test.** `LinuxFileSystemTest.mappedReadThatFaultsLeavesTheErrorToABlockingRead`, which is expected to fail.
