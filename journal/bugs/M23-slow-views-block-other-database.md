# M23: slow views block the validation of another database

**Found by** an independent test, run by a model.

**Symptom.** A write waited 50 s and got 503.

**Cause.** Tasks took one of 16 threads, and then waited there for their database's processes.

**Fix.** `ScriptQueue` applies the limit of a database and kind before it assigns a thread.

**Test.** `ScriptQueueTest`.

**Cost.** None.
