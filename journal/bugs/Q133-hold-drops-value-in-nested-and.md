# Q133: a hold drops a plain value in a field's `$and`

**Found by** an independent test, run by a model. No release had it.

**Symptom.** A hold with `{"patient":{"$and":["p1",{"$type":"string"}]}}` covered every patient, whose orders stayed `held`.

**Cause.** `SplitSelector` took the members of each operand, and a value has none.

**Fix.** Inside a field, such an operand is an equality, as it is for `SelectorParser`.

**Cost.** None.

**Test.** `SplitSelectorTest.valueInTheConjunctionOfAFieldRemainsAnEquality`.
