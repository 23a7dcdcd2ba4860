# N362: a longpoll of the Node.js client stays on a paused node

**Found by** an independent test of the clients, run by a model.

**Symptom.** A live PouchDB feed through `createShardAwareFetch` got no more changes after its node was paused.

**Cause.** An attempt, and with it the probes of its node, ended with the response head. A longpoll sends its head before it waits.

**Fix.** The attempt of a longpoll lasts until its body is complete, so a failed probe sends it to another node. That includes `POST`, which PouchDB uses for filters. Requests share their probes, so that many waiting feeds cost one probe in each `failoverTimeoutMs`.

**Rejected.** Aborting any body after a failed probe would end downloads and continuous feeds at each short pause of a node. Resending a longpoll with `since=now` would skip changes.

**Open.** A continuous feed, a download or a longpoll with `since=now` stays with its node, until the caller's `signal` ends it.

**Failed attempt.** Such a body was aborted after ten consecutive failed probes. An independent test, run by a model, showed that this ended healthy feeds and downloads: in a full connection pool, the probe waits behind
the bodies that it watches. That is worse than the bug, so it was undone. Counting arriving chunks would need a wrapper for each kind of stream, and would still end idle feeds in such a pool.

**Cost.** The caller of a longpoll sees no heartbeats, and its body is buffered. A client with a waiting feed probes that node once per second.

**Test.** "a GET longpoll of the global fetch leaves a node that pauses after the response head" and its variants, "a body that flows outlasts failed probes", and the expected failure "a continuous feed fails after a long pause of its node", in `conformance/routing.test.js`.
