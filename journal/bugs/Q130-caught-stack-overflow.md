# Q130: a map function that catches its stack overflow gives copies different rows

**Found by** a reading of the code by a model.

**Symptom.** A function that emitted the depth at which it caught the `RangeError` had other rows on each copy.

**Cause.** That depth depends on the JIT compiler, and [the runtime](Q16-copies-of-view-differ.md) saw only an overflow that left the function. `catch`, a `return` in `finally`, and promises all consume one.

**Fix.** `StackCanary` is a zeroed page 256 KiB above the limit of the child process's stack. A map or reduce call that has overwritten it exceeds the stack limit, whatever it returns. Stored views are rebuilt.

**Rejected.** Rewriting `catch` clauses misses promises and `eval`. GraalJS has no hook for the conversion of a `StackOverflowError`.

**Cost** (reasoned). A comparison of 4 KiB for each call, and 2% of the stack.

**Test.** Three cases of `ScriptProcessPoolTest.abortsOnlyTheCallThatExceedsALimit`.
