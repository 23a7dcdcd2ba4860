# U13: an order on a member such as `00100020` gets 400

**Found by** an independent test of the erasure orders, run by a model.

**Symptom.** The order was refused, because a suppression entry cannot express a long array index.

**Cause.** Any name of up to nine digits could be an index.

**Fix.** Only a name of up to seven digits can be one, since no document has ten million values.

**Cost.** An index that is padded to eight digits no longer selects an element.

**Test.** `JsonHasherTest`.
