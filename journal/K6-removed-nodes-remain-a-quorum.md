# Two removed nodes that still run remain a quorum

**Found by** reading [the design for lost nodes](lost-nodes.md), and shown in the simulator.

**Symptom.** Two nodes of one shard are removed as lost, but still run and reach no member. For a client that reaches them, they acknowledge writes, serve purged documents and honor revoked rights.

**Cause.** Until a message from a member arrives, the two see the same events as in a partition, in which they must serve.

**Not fixed.** A lease from the metadata group would stop them, but also every shard whenever the group has no majority. A model that had not written the argument checked it.
The removal needs `--accept-loss`; that check [missed the source of a move](L18-declare-lost-ignores-move-source.md).

A second review, also by a model, looked for a reachable node that could tell them. There is none outside the argument: a node without a majority of the voters polls
every member each second, so any member that it reaches, the shard's third copy included, delivers the removal. Until then that member drops its requests.

The members cannot refuse the removal either: to them, the two look like destroyed machines, for which the command exists. A lease would also make safety depend on clocks.

**Test.** `MoveTest.expectedFailureTwoLostNodesThatStillRunAreNoQuorum` shows that they answer a read.
