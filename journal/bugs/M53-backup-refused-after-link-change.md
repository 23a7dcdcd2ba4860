# M53: a repository refuses the promoted standby after its link was removed

**Found by** an independent test, run by a model.

**Symptom.** After a forced promotion and `standby remove --force`, the next repository backup asks for `--confirm-cluster`. It changes nothing.

**Cause.** Only the link relates the two clusters, and the database forgets its id and term when it is removed.

**Open.** The guide now names this confirmation. A fix would keep the last link's id and term in a database property. It has no test.
