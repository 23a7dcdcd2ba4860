# M25: `node configure --host` drops the member's paths

**Found by** an independent test, run by a model.

**Symptom.** A file that was derived from `deploy/node.yaml` for another machine had `data_directory: data`, which is below `/etc/purgedb`, and no `witness_directory`.

**Cause.** The command always wrote the relative paths that two nodes on one host need.

**Fix.** On another host it keeps `data_directory`, `witness_directory` and `pid_file`.

**Test.** `NodeConfigureCommandTest`.
