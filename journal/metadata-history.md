# One metadata history through operator mistakes

## Problem

A node that ran on a copy of its directory and then returned to the original found a marker, named by
path, that proved it current. With a voter that had missed a change it formed a majority, and two
databases got the same id. Reading the code for the same kind of fault found four more:

- The same switch between two machines, where no naming of markers helps.
- Two unmounted disks and a lagging third voter continued from the old log, although the markers knew better.
- A directory of another cluster with the same secret kept its cache, but its workers still connected.
- A lease counted the cache of a node that had confirmed a revocation and then lost its disk.

None of the rejected options below was built.

## Markers

| Name | Verdict |
|---|---|
| Cluster id and node id | An empty directory has no cluster id, and that is the case to detect |
| Member list or address | An outdated `node.yaml` would select an outdated marker |
| Secret and node id | Chosen. A changed secret looks like a reboot, which is safe. A lock keeps two processes off one marker |

The first version named each file by the last element of its directory, which is `store` for every worker.

## Incarnations of voters

They were random and known only to the marker. They are now a counter above 32 random bits; a bare
counter lets two copies of one directory take the same value. Every voter records it before it gives
its log to the recovery, drops messages of lower ones, and tells their sender.

## Lost versions

The marker holds the highest version that the node published. A recovery waits while that exceeds all
caches and the version that the best log leads to. Comparing with the caches alone would block within
the guarantee: a committed entry may be in a surviving log and in no surviving cache. `accept-loss` skips
the lost versions and 65,536 terms, so a disk that returns later wins neither as a cache nor as a log.
After a reboot of every node that saw the change, nothing can tell.

## Leases

A majority of the voters' caches was replaced by a linearizable read, which former voters and unproven
disks cannot serve. The fallback to a database's holders counts only proven caches.

A marker was not proof enough. Holder A moves to another machine and confirms a revocation with B, while C is cut off. Back on its former machine,
whose marker matches the former cache, A and C granted a lease.

| Option | Verdict |
|---|---|
| Incarnations for all nodes, as for voters | C must know the new one before A's confirmation counts, so one reboot and one stopped node would fail every revocation |
| Count a cache only after a linearizable read of the same process | Chosen. Markers still count if all three holders answer, because B is then among them |

It costs availability only without a leader: a shard with one stopped and one restarted holder supports no lease until the election.

The fallback also ended at the first majority, so two holders that were removed as lost outvoted a reachable node that knew it. It now asks the
voters too, and waits up to 100 ms for every responsive node.

If they reach no such node, no rule helps. Take holders A and B, cut off together, and three executions:

1. Nothing else happens. A and B must serve, because document requests never wait for the metadata group.
2. A and B are destroyed and removed as lost. A revocation must succeed, or none ever could again.
3. A and B run, and are removed as lost. A right is revoked.

A and B receive the same messages in 1 and 3, so they serve in 3. The others receive the same in 2 and 3, so they acknowledge the revocation.
The removal of two holders is therefore refused unless the operator accepts the loss.
