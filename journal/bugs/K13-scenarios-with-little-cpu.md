# Scenarios fail with too little CPU

**Found by** the release check of 0.3.0, run by a model.

**Symptom.** `topology` and `failover` had failed requests. In `faults`, a copy still recovered after 120 s.

**Cause** (read from the code). A recovering copy gets no proposals, so its catch-up must outpace the writes. It had weight 2, against 16 for writes.

**Fix.** A holder that refuses service catches up in the class of queries, with weight 12.

**Cost** (reasoned, not measured). Queries share their weight with a recovery. Point reads keep theirs.

**Test.** `RecoveryPriorityTest` checks the work class.

## Still open

One run each after the fix, with the arguments of `ScenarioTest`, on cores that other builds also used. There was no run without the fix for comparison.

| Scenario | Cores | Result |
|---|--:|---|
| `failover` | 2 | Passed |
| `topology` | 4 | Passed, without a failed request |
| `topology` | 2 | **Failed**: 13,369 failed requests in the rolling restart, nearly all 503. The baseline had 287 before any change, so the offered load exceeds the machine |
| `faults` | 2 | **Failed** after 25 minutes: moves were still in their pre-copy after 120 s. Every recovery before that ended, the slowest in 113 s |

After the fix of the [cut-over](K13-slow-rounds-prevent-cut-over.md), one run each on 2 cores of their own:

- `faults` passed 12 faults and four changes of nodes. It then **failed**, because a node on an empty disk still recovered after 120 s. A trace of every round of such a recovery on 3 cores (42 s) showed no repeated work: each step advanced, and merging 2,462 registry entries took 20 s in the newly started JVM.
- `topology` had failed requests from its third second, before any change of nodes. The JIT compilers of the JVMs took 40% of the CPU time, and the workers 27%. No fix was tried.

`KnownLoadIssueTest` has both as expected failures, outside CI.

**Wrong guess.** Catch-up skips a peer that is briefly unresponsive, as a starved one often is. Without that rule, a simulated recovery at 250 ms of latency took the same 11.2 s.
