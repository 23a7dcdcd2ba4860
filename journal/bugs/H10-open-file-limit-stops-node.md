# H10: idle connections took the last file descriptors

**Found by** an independent test of storage faults, run by a model.

**Symptom.** With a limit of 4,096 open files, as many idle connections stopped the node with status 70.

**Cause.** The connection limit ignored `RLIMIT_NOFILE`, and storage halts if it cannot open a file.

**Fix.** `DescriptorLimit` counts the open descriptors at most once a second, and leaves an eighth of the free ones, at least 256, to the rest of the node. It logs a warning when it first limits the connections. The cluster port keeps the newest 256 unfinished handshakes.

**Cost** (reasoned, not measured). Fewer than 16,384 connections under a low limit, and one listing of `/proc/self/fd` for each second with new connections.

**Test.** `DescriptorLimitTest`, and `TcpTransportTest.handshakeAboveTheLimitClosesOnlyTheOldestOne` for the cluster port.
