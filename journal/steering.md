# Clients leave a slow node

**Problem.** On twelve nodes, one slow server raised everybody's read p99 from 46 to 182 ms, and update p99 from 77 to 518 ms. Hedges avoid a slow copy, but not a slow coordinator.
A simulation of sixty nodes, fitted to [a real run](where-the-time-goes.md), gave a read p99 of 74 ms, 38 ms without slow nodes, 71 ms with copies ranked by latency, and 51 ms if clients leave slow coordinators.
`/_up` had no criterion for the CPU or the links, and nothing named a slow node (F640).

## How to tell a balancer

A prototype set the signal by hand, on one of three nodes that was stopped for 12 of every 20 ms. Two runs each, behind HAProxy:

| Balancer and signal | That node's share of the requests, % |
|---|--:|
| TCP, round robin | 12, 25 |
| The same, with `Connection: close` on a fifth of its responses | 0.5, 0.0 |
| The same with `leastconn` | 17, 7 |
| HTTP, round robin; `leastconn` | 33, 33; 20, 20 |
| HTTP, an agent check with a weight of 1% | 0.5, 0.5 |

So a node does both. Other choices:

- **A failing `/_up`** has no gradual return, and moves no open TCP connection.
- **The weight has its own port,** because HAProxy's agent check speaks neither HTTP nor TLS.
- **A mean lifetime in proportion to the weight** replaced the fixed fifth. With reconnection in rotation, a node's connections are then proportional to its weight, also during the ramp. The lifetime is exponential, so connections do not end together.
- **No maximum age for all connections.** Healthy nodes end connections only while some node returns, so an undisturbed cluster behaves as before.
- **A budget of closes.** Clients without a balancer would otherwise make five TLS handshakes a second for each connection, on the slowest node.

## The detector

Nodes exchange reports on the metadata connection, whose loop has no requests, so its round trip measures the network. Three faults of the first versions appeared on the simulated clock:

| Version | Fault | Fix |
|---|---|---|
| A node compares its sustained delay with its peers' | When all twelve nodes became overloaded, all twelve reduced their weight: each compared its current delay with older reports | A wait of 400 ms left one. Now a node publishes the higher mean of its last two seconds, and compares its lower one |
| A node steers if fewer than a fifth report a higher priority | Three of twelve steered, for the same reason | A node starts only by the lowest priority that a peer may still hold for it, so two cannot rank above each other |
| The same, with a priority that follows the delay | None of four equally slow nodes started within 2 s, because each one's lowest was below the others' current one | A priority is constant for 1.5 s |

The bound on steering nodes therefore holds among nodes that exchange reports in time. It is no mutual exclusion: a node with slow links can briefly be one more.

## Measurements

Six nodes of one worker, each pinned to one core of an otherwise idle 32-core AMD EPYC guest, behind HAProxy 2.6 with `deploy/haproxy.cfg` on loopback. `bench` ran the main workload on 30,000 documents in an open loop,
at 58% of a closed loop's rate, which is 70% of five nodes. Three such clusters ran at once. Each window lasts 6 or 7 s, and starts about 3 s after the fault. The echo's p99 was 0.7 to 1.1 ms, and 2.1 to 2.6 ms in HTTP mode. Three runs:

| TCP mode | That node's share, % | Read p99, ms | Update p99, ms | Search p99, ms |
|---|---|---|---|---|
| Healthy | 17, 17, 17 | 31, 23, 30 | 83, 62, 151 | 231, 117, 104 |
| Stopped for 15 of every 20 ms, steering off | 6.4, 5.5, 6.9 | 64, 54, 40 | 228, 412, 182 | 379, 705, 189 |
| The same, steering on | 0.1, 0.1, 0.0 | 31, 24, 40 | 104, 73, 72 | 158, 90, 107 |
| 15 s after that fault | 16, 17, 17 | 27, 19, 29 | 101, 36, 122 | 97, 90, 153 |
| Healthy | 11, 19, 17 | 25, 19, 31 | 79, 66, 264 | 88, 186, 281 |
| 50 ms more for each sync, steering off | 13, 24, 15 | 30, 18, 16 | 112, 84, 61 | 111, 75, 79 |
| The same, steering on | 0.1, 1.1, 0.0 | 21, 16, 21 | 94, 57, 108 | 121, 76, 190 |

No request failed, and no answer was wrong. With steering, every p99 stayed within 1.5 times its healthy value. The slow disk did little harm even without it, and one run missed the goal of 1%.

**HTTP mode was overloaded before the fault,** with an update p99 of 1.6 to 4.9 s, because the rate came from a closed loop without the balancer. With the stopped node, the median read took 0.9 to 3.6 s without steering and 10 to 14 ms with it,
and 1,502 to 4,021 requests failed against 28 to 76. The node's share was 0.9 to 2.3%. These runs do not show the goal as met.

**Nodes steered without a fault:** one node did at the end of 5 of 9 closed loops, and of 8 of 18 healthy windows. These nodes share their one core with the compiler and the collector, which is the probable cause.
With two or three cores for each node, none did in 6 closed loops and 42 healthy windows.

Slow links were tested on the simulated network and in `LoadBalancerTest`, but not timed.

## A lost quorum emptied the balancer (F608)

With two of six nodes stopped, every node failed `/_up` for the one replica set without a quorum, so 0 of 40 reads succeeded through HAProxy, and 22 of 40 directly.
A node now ignores such shards if it has reports of most members, since no other node can then reach more. A rule on the share of shards was rejected: a worker may own only shards of the lost set, and a minority that holds one whole set would stay in the balancer.

## The wait in the socket (F640)

A node that was stopped for 0.3 s of every second reported a read p99 of 100 ms while its clients waited 327 ms. If a loop's previous poll is over 10 ms old, a request's duration now starts at the age that `TCP_INFO` gives.
A busy loop makes no such call. The kernel counts that age in ticks, so shorter waits are left out.

## Open

- A zone of one node that is far from the others counts as slow for good.
- A client that moves needs a password hash on its new node. With thousands of users on Basic authentication, that can exceed the hash queue.
- Long searches still run outside the scheduler, and are charged to no tenant.
