# C13: stalled feeds delay the feeds of other databases

**Found by** an independent test, run by a model.

**Symptom.** With 1,000 feeds whose clients had stopped reading, a longpoll of another database took 75 s.

**Cause.** All feeds waited for memory in one queue, which advanced only as stalled clients were closed.

**Fix.** Each database has its own queue, and the queues take turns. A queue for each user was rejected, because each device may be a user. A feed still waits behind the stalled ones of its own database, and for one turn of each other database.

**Test.** `RequestResourcesTest.feedOfAnotherDatabaseDoesNotQueueBehindStalledFeeds`.

**Cost.** The batches of one database use at most 75% of the `feed` share.
