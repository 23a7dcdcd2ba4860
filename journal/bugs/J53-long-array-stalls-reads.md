# J53: the rule test of a long array stalls reads

**Found by** the design of [the rule index](../rule-index.md), and measured on three processes by a model.

**Symptom.** With a standing `$elemMatch` order, a `PUT` of 700,000 strings at that path took 3.5 s, and the slowest read of that shard 1.2 to 1.3 s, in three runs on a busy machine. Without the order, two warm runs took 0.3 to 0.5 s and 0.1 s.

**Cause.** Each copy hashes every element on its event loop. Every answer is right, so this costs only time.

**Not tried.** Hashing the terms of a large revision on a background thread before its admission. The duration of `reshard`, which the same report named, is still not measured.
