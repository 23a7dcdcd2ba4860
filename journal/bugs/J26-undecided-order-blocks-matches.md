# J26: an undecided order blocks its matches while another shard has no quorum

**Found by** the design of [the rules](../rules-between-copies.md), and shown in the simulator.

**Symptom.** A shard loses its quorum in the few round trips between an order's scan and `saved`. Until it returns, matching writes get 503 in the other shards too, and so do the queries of a copy with an unacknowledged match.

**Cause.** An order purges all of its targets or nothing, so it is an atomic commit across shards. A prepared shard may neither admit a match, which the order would not count, nor refuse it with 403, because the order may still fail.

**Open.** These options were examined on paper:

| Option | Result |
|---|---|
| A shard ends the block after a timeout | The decision may be stored in the unreachable shard, and a match that is admitted against it would be dropped after its 201 |
| The owner cancels the order after a timeout | It cannot if that shard holds the batch's record, or after the decision. In the other cases it turns a fault into a failed erasure, and admits the writes that the order was to refuse |
| Each shard decides alone | `max_matches` would no longer protect against a wrong selector |

No atomic commit terminates in every partition, so only the second could shorten some cases. The blocked writes would nearly always get 403, and global queries fail without that shard anyway.

**Test.** `OrderProtocolTest.expectedFailureUndecidedOrderAnswersAMatchWhileAnotherShardIsUnavailable`.
