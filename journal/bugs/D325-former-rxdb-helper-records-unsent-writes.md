# D325: a write that the RxDB helper of 0.5.0 recorded as stored is lost after the upgrade

**Found by** a reading of the code by a model, and reproduced with the helper of 0.5.0. It is open.

**Symptom.** That helper let RxDB record two kinds of unsent write as stored. The outcomes are those of 0.5.0, and devices that start with a later helper have neither state.

| The write | After the upgrade |
|---|---|
| An edit that the server refused, which 0.5.0 reported to `onDenied` | The next edit is a conflict, and the default conflict handler discards it |
| A creation under a purged id that the device had held, if no check of 0.5.0 followed | The first check removes it, after `beforePurge` |

**Cause.** The device has no record of the outcome, and each state equals one that needs the opposite action.

- A refused edit equals a stored one whose successor RxDB skipped, as it does with a pull that overlaps the push. In both, the server's winner differs and precedes the pull checkpoint, and the server has no bodies of its ancestors.
- The creation has the third local revision or a later one, and equals its replication state. So does a synced document with two edits, which a check must remove.

**Experiment.** Each pair of histories ran with the helper of 0.5.0. The devices' documents and replication states were equal, except for write times and random tokens.

| One history | The other | What the server has |
|---|---|---|
| The device pulls revision 3, and its edit is refused | Its edit is stored as revision 2, and its first pull skips revision 3 during that push | The same body and generation. Only the hashes differ |
| It uploads a document, and then two edits. A purge follows | It uploads the document, another client edits it, a purge follows, and the device deletes and creates it | The same response of `_purge_diff` |

So no helper can decide the second pair. For the first, the server could recompute the hash of revision 2 from the device's state. But a mismatch also follows from a modifier, another order of members or a replicated history, and would then overwrite another client's edit.

**Rejected fixes.**

- To take a winner from before the checkpoint for the base would overwrite another client's edit without a conflict.
- To keep and report every purged document with two local edits would retain ordinary purged records on each upgraded device.

**Test.** Two expected failures in `conformance/rxdb-purges.test.js`.
