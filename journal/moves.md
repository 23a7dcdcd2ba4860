# Moving copies and replacing voters

## Problem

A shard has three multi-master copies and no leader that could order a membership change. A move
must not lose a saved write, must tolerate nodes with old metadata, and must leave a shard with two
voters only briefly. No figures compare the options below: they were rejected on paper.

## The move

- **Cut over first, then recover** needs no new protocol, because a new holder is a copy with an
  empty disk. The shard would have two voters for the whole transfer.
- **A fourth voter with joint quorums** changes every read and write for a rare event.
- **Pre-copy, then recover** (chosen). The target is an ordinary recovering copy that nobody pulls
  from. It keeps its cursors across the cut-over, so the recovery is one short round per peer.

Recovery from both peers is not enough. A write may be on the source and one peer only. If that peer
loses its disk just after the cut-over, the write is gone after one fault, although the source still
has it. So the target also pulls from the source, and is no source itself until it has the fenced
source's last page. Otherwise the wiped peer would recover from it too early.

Checking the sender's node id is not enough either. A peer that returns with an old disk also has old
metadata, and would recover from the former holder and the third copy. Pulls therefore carry the
shard's generation, and both sides must agree. One counter per database would be smaller, but each
cut-over would interrupt the barriers of all its shards.

### Sequences of pre-copied documents

The target stores documents before it can take an incarnation. The first plan, incarnation 0, was
wrong: change tokens and peers' cursors cannot tell one holder's 0 from the next one's, and treating
0 as unknown makes a paged feed restart forever. The target instead takes a provisional incarnation
16 above the known ones. If the peers know that number at the cut-over, the pre-copy is discarded.

The same reasoning exposed an older defect. A copy remembered its last 32 incarnations, so after 33
reboots a paged feed restarted at 0 on every page. It now keeps each one that issued a sequence.

## Who drives

A driver on the Raft leader would poll every worker and need a takeover. Instead the planner runs
inside the metadata state machine, and a target submits its own two steps, conditional on the exact
move. The cost is that a changed planner needs a new operation type in the Raft log.

The planner is greedy. In the tested cases, from 3 to 4 up to 60 to 63 nodes, growth moves exactly the
copies that the new nodes end with. It prefers shards whose other holders have few copies, so 3 to 6
nodes ends with two disjoint replica sets and messages stay batched.

## Voters

MicroRaft has membership changes, but its source shows that replaying a node's own removal terminates
it, and our recovery copies whole images that would have to be parsed for membership entries. A
`SetVoters` command instead ends the group, and the new voters start another from that state, with the
code of a first start. Outcomes of earlier commands are not carried over, so a retry across the change
answers 503 and is never applied twice.

The weakness is that a first start needs all of its voters. Only nodes that have just answered are
chosen, but one that dies in that moment blocks metadata changes until it returns, is started with an
empty disk, or is declared lost.

## Evidence

6,000 simulator seeds, a third of them with changing nodes and stale metadata, passed on the first
run. That says little about the two rules above, which need three coinciding events, so each has a
scripted test that fails when the rule is removed (`MOVE_HANDOVER`, `PLACEMENT_GENERATION`).

## Open

- A feed that followed the moved copy repeats that shard. Another copy could resume it from the
  token's peer cursors.
- After a cut-over both peers compare all of the target's digests once, within the catch-up budget.
- Balance counts copies, not bytes or requests.
