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
disks cannot serve. The fallback to a database's holders counts only proven caches. Two gaps remain, both only
without a reachable leader: a node that returns to a former machine counts until a voter has told it, which never
happens to a non-voter, and two holders of one shard that were both wrongly removed as lost form a quorum until they hear of it.
