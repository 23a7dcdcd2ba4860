# M22: a function is blamed for the memory of earlier calls

**Found by** an independent test, run by a model.

**Symptom.** Trivial views answered 500 for exceeding 384 MiB.

**Cause.** Each idle context kept its last rows, and the call that exhausted the heap was blamed.

**Fix.** A call clears its state when it ends, and one that exhausts the heap is repeated alone in a new process.

**Test.** `FunctionSemanticsTest.blamesNoCallForTheMemoryOfEarlierOnes`.

**Cost.** A call that does exceed the limit runs twice.
