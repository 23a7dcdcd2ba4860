# N381: a returning disk could not detect a fork of the metadata

**Found by** reading the code for N380, by a model, and reproduced in the simulator and on three real nodes.

**Symptom.** The group continued from an older state if all voters rebooted on empty mount points, most on older directories, or one on an empty one while another was
declared lost. When the latest disks returned, they dropped the newer databases, and an earlier `_security` applied.

**Cause.** The group continued by itself from a state that might not be the latest. A state did not name its ancestors, so a fork with a higher version looked like a deletion.

## Fix

- **Prevention.** Without a leader, the group resumes only if most voters have kept their state, and a log includes every cache and marker.
- **Detection.** A state lists its timelines, like PostgreSQL. The first command of a term starts one, with a random id, because two forks use the same terms.
  Caches and stores adopt only descendants. (version, last id) identifies a state, so it can also name the base of a later delta.
- **One way out.** `accept-loss` starts a timeline and a voter epoch 65,536 versions later. No former log takes part in the new group, which replaces the `RESTORE` operation and its term gap.

## What changed against the first design

| First design | Counterexample | Built |
|---|---|---|
| `accept-loss` records the abandoned ids | The ids on an absent disk are unknown | It also abandons every continuation of its base, except one with an accepted loss of its own |
| It continues from "the selected state" | Behind a load balancer, that is a random node's | With two histories it needs `--metadata-from NODE` |
| Only the diverged node stops | Each side sees the other as diverged, and the fork has the older `_security` | Every node that sees both histories refuses reads and leases, and the sides exchange no document |
| A recovery adopts the log with the highest term | A returning directory has had more elections and no command. Its cache is an ancestor, but its log would replace the fork's commits | It adopts the most advanced log that includes the caches, and fetches the logs after them |
| Only a recovery compares logs and caches | The group resumes, changes nothing, and then a newer cache returns | Every read compares the leader's state with the cache |
| A store keeps (version, id) | Both forks give one id to different databases, so the store needs the version of the fork | It keeps 64 timelines, and drops the databases from after the fork. The indexes from after it get new ids |
| Nodes drop only those databases | A copy that only the abandoned history moved here would stay where no purge reaches it | It is dropped too, and each missing copy has lost state |
| Every empty voter counts as lost | Two wiped voters whose markers prove that nothing is missing would need an operator | Such a voter counts as intact, as before |

Earlier attempts applied N380's rule to more cases, and were dropped because they blocked the automatic recovery of empty voters from a cache. That was the wrong goal: a failed mount looks like a destroyed disk.

## Limits

- If a majority of the voters returns to consistent older directories, and no node has a newer cache or marker, every disk is as after a power loss. The group resumes, and the fork is detected once a newer directory returns.
  The expected failure is `MetadataForkTest.expectedFailureVotersOnFormerDirectoriesDoNotApplyRevokedRights`.
- A state keeps 1,024 timelines, and any older state counts as an ancestor. States of 0.4.0 and before share timeline 0.
- If `accept-loss` continues from a log entry that was never committed, a returning disk counts as diverged, and the command is needed again.

**Cost** (reasoned, not measured). About 14 bytes of metadata for each term with a command, and one more round trip in a voter's recovery. Voters without logs now need `accept-loss` even if a cache has everything.
On real processes that also followed a short run of all voters on copied directories, whose store registrations a non-voter had cached.

**Tests.** `MetadataHistoryTest`, `MetadataForkTest`, `MetadataForkStoreTest`, `MetadataFaultTest.onlyAnOperatorAbandonsAStateWhileAnyNodesAreRolledBack`, and `RollbackTest` on processes.

## A restart forgot the divergence

**Symptom.** If the diverged member stayed down, the others served their history again after a restart, possibly with the older `_security`.

**Fix.** `DivergedNodes` stores its entries in the file `diverged-nodes`, which exists only after a divergence.

**Test.** `MetadataForkTest.refusalOutlastsARestartWhileTheDivergedNodeIsDown`.
