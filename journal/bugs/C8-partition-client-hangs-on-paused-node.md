# C8: the shard-aware client hung on a paused node in a partition

**Found by** an independent test, run by a model.

**Symptom.** A longpoll of a partition never failed over. For the user of one partition, the client neither routed nor avoided that node (C19).

**Cause.** The pattern of a feed lacked `/_partition/{name}`. `_routing` needed a right in the whole database, and only its status 200 marked a node as responsive.

**Fix.** The pattern includes partitions, `_routing` also exists below one, and a refusal counts as an answer.

**Test.** `conformance/routing.test.js`: "a longpoll of a partition …", "a user of one partition reads the table below it".
