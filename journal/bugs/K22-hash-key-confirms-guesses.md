# The hash key confirms a guessed id, value or history

**Found by** reading [the two-phase design](../two-phase-purge.md), and shown for an id in the simulator.

**Symptom.** Whoever has a data directory or a backup can test whether a guessed id or selector value was erased. An exact cover likewise confirms a guessed history.

**Cause.** The registry keeps keyed hashes forever, and the key is stored with it. Data directories hold covers from before 0.3.0 unhashed.

**Not fixed, and no fix was attempted.** A model that had not written "What a hash cannot hide" checked its argument:

- It holds while a backup suffices for a restore. The restored cluster must refuse erased content and accept other content, so its answer confirms a guess under any encoding.
  The argument names only revisions, but applies to ids and selector values too.
- It does not show that no fix exists. Encrypting the registry and the key with a secret outside the data directories and backups would protect against anyone who has only those files.
  That needs key management, and the loss of the secret would make every backup useless. A client that may write could still test guesses against the running cluster.
- Random revision ids would hide only histories, and only those that the server generates.
- Hashing the old covers in place gains nothing against a guess: the id that would key the hash is either erased or stored beside them.

A second model checked both arguments, by reading, and found no small fix:

- `cluster.secret` cannot serve as that secret. An operator may change it, and a restore into a new cluster must work without it. Encrypting only the key in the data directories would leave it in every backup and export.
- The argument does not cover receipts. Their digest keys derive from the hash key, so the same files confirm a guessed selector even of an order with `leaves_only`, which needs no refusal.
  The export of a proof needs that key at any later time, also after a restore, so the same conclusion follows.

**So no fix exists** while a backup alone must restore the refusals, which the guarantees promise. An external key would be another product decision, and the guarantees state the limit.

**Test.** `OpenEditBugTest.registryAndHashKeyConfirmOnlyAPurgedId` has the expected failure for an id. Values, histories and old covers have no such test.

**Review.** Another model [sees a fix](../documented-bugs.md#rejected-arguments) for the hash key, which is therefore open.

**Since 0.7.0,** [encryption](../encryption.md) hides the hash key from whoever has only a data directory, or a backup that was written with `--key-file`. It stays open for unencrypted files, and for the holder of their keys.
