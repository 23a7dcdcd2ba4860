# `backup` against another release did not name the version

**Found by** an independent test of the restore fixes on real processes, run by a model.

**Symptom.** Against a node of 0.3.0, the command failed with "The binary body is malformed".

**Cause.** The private protocol differs between minor releases, and nothing compared the versions.

**Fix.** `backup`, `export-registry` and `restore` first read the node's version, and name both if the minor releases differ. The command of 0.3.0 cannot be changed.

**Cost.** One more request.

**Test.** `FileCommandsTest.backupNamesTheVersionOfAnotherRelease`.
