# Dropping feature level 5

**Problem.** Release 0.6.0 had 32 checks of level 6 outside `cluster/`, and further fallbacks for nodes and standby peers of 0.5.0. Each doubled a code path that 0.7.0 would have to keep correct.
But every directory of 0.1.0 to 0.5.0 has level 5, and a node refuses a directory whose level it does not support.

| Option | Result |
|---|---|
| Keep level 5 | No migration, and all the fallbacks stay |
| Redefine the first level as 6 | Rejected: old Raft logs would replay under other rules than those that wrote them |
| Block the start until the operator's raise has run | Rejected: that raise needs every member, so one dead node would keep the cluster down. The HTTP server would not run either, and with it `declare-lost` and `accept-loss` |
| Refuse level 5 in the handshake, and commit the raise within the first read from the leader | Chosen (`FeatureLevelMigration`) |

The operator's raise asks every member only to exclude a node that lacks the level. A node of 0.7.0 announces the levels 6 to 7, so the handshake has already excluded it.
The messages and files of level 6 are therefore safe from the start, and only Raft commands depend on the committed level. Every command is preceded by a read from the leader, so none applies at level 5.
Before it writes anything else of level 6, the node creates the file `feature-level-6`, at which 0.5.0 refuses the directory.

**What stayed.** The checks in the Raft rules, and the readers of stored data. `ScanRequest.holdVersion` and one flag of a view request also stay on the wire for 0.6.0.
A `leaves_only` order in a database with a standby now hashes its equality conditions too, which it avoided for peers of 0.5.0.

**A wrong guess.** The first test restarted two of three voters after a power loss, and expected the migration. They rightly wait for the third, to rule out a rollback. After a crash of the processes, two suffice.

## Upgrades on real processes

All ran on three nodes of one shared machine with a load average of 60 to 200, so their durations mean little.

| Run | Result |
|---|---|
| `bin/scenario upgrade` from builds of 0.5.0 and 0.6.0 | Both passed. The scenario had expected an unfinished selector order to fail, which is right only up to 0.4.0 |
| `bin/scenario release-upgrade` from 0.6.0, with 20,000 documents and 300 requests/s: three upgrades, one rollback, the raise | Two runs, at different commits: all 49,934 and 46,834 requests to running nodes succeeded. No search of a known term failed or was wrong while indexes rebuilt, and the 36 orders of each run ended as `erased`. Encryption was off |
| A script, once: a primary of 0.7.0 at level 7 with a standby of 0.6.0, a promotion and a failback, with orders in each role | Every order ended as `erased`. Receipts that 0.6.0 finishes name no [consumer](receipt-holders.md) |

The scenario `rolling-upgrade` goes to a patched build of the same source, so it proves the mechanism but no compatibility. So `bin/test` also runs `release-upgrade`, and builds 0.6.0 for it from the Git history.
