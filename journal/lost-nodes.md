# Nodes that return after they were declared lost

## Problem

`declare-lost` and `node remove --lost` let the others continue without a node, and nothing stopped that
node from starting again. Merging its copies is usually harmless. It is not if a survivor lost its disk
too: a write that only those two disks held is gone, a client then purges its parent, and the write
returns uncovered. Its Raft log can also have a higher term, and its cache a higher version, than the
history that the survivors continued.

## Fencing

| Option | Verdict |
|---|---|
| Fence each link of each copy | Pulls, proposals, read repair and chunks would each need the check |
| A directory id in the handshake | A survivor with an empty disk does not know the old id, and the protocol changes |
| The returning node checks the metadata | Its workers may connect before its metadata arrives |
| Each worker's `Rpc` drops the messages of fenced nodes | Chosen, with the previous option to stop the node. It costs one field test per message |

A removed id is never used again, so the member list fences it. A declared id may return with an empty
disk, so a cluster property counts declarations and replacements. A directory whose cache predates a
declaration is the lost one. It refuses to start and is not erased, because it may hold the only instance
of a write.

`declare-lost` must work without a Raft majority, so each survivor stores the declaration and commits it
later. If empty directories supply that majority, the late commit would declare them lost. Their first poll
therefore withdraws the declaration.

A recovery that skips a voter raises the term by 65,536, and a cache never adopts a state that lacks a
declaration it knows.

## An old disk with both peers lost

A recovering copy skips peers that its metadata marks lost. One remaining peer confirms the placement,
because both must have the same generation. With both marked lost, an old disk recovered alone and then
formed a quorum with a lagging successor. It now needs metadata that the group has confirmed since the
store opened. The shard has no quorum before a move anyway, and a move needs the group.

## Evidence

Removing either rule of the data path fails a scripted test (`LOST_NODE_FENCE`,
`CURRENT_PLACEMENT_WITHOUT_PEERS`). `LostDiskTest` covers the metadata group.

## Two lost nodes that still run

They cannot tell their removal from a partition. A [lease](bugs/K6-removed-nodes-remain-a-quorum.md) stops them, unless they are a majority of the voters.
