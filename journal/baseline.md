# The first working version

Commit `e7aba46` is the first that runs the whole main workload, indexed, with every answer checked.
It is the baseline of all speed work.

All figures are from 8-core virtual machines (AMD EPYC, shared hosts) that also ran the generator.
A dependent load from memory took 170 to 430 ns there, and repeats differed by up to 20%.

| Run | Rate | Server CPU per request | Wrong answers |
|---|---|---|---|
| 3 nodes, 500,000 documents, closed loop | 29,600/s | 191 µs | 0 |
| 3 nodes, 1M documents, 5 minutes, one node killed and restarted | 19,500/s | 191 µs | 0 |
| 12 nodes, the same | 8,000/s | 690 µs | 0 |

The 3-node run of 5 minutes was offered more than the machine could serve. It answered 503 to 3,000
queries, and to three bulk writes while every node was alive; see `request-path.md`.

Profile of the first run, as shares of server CPU: index 32%, log 15%, Netty's reads, the JIT and
thread hand-offs 15%, HTTP 12% (two thirds of it the send system call), model 6%, replication 5%,
transport 5%, key table 4%. No single method exceeded 9%.

Wrong guess: that the collector and TLB misses explained the gap to the roofline. G1 with huge pages
measured 192 µs against ZGC's 191 µs.
