# Do the bugs of 0.3.0 and 0.4.0 stay fixed?

Independent tests, run by models, left 133 scripts that show those bugs on real processes. They ran on commit `dcd9690b`, and 120 passed unchanged.
[H32](bugs/H32-couchdb-pull-stops.md) still showed. W17 expects a write that a standing order refuses by design. Three others first failed because they were given port 6000, which `fetch` refuses.

Eleven stop in their setup since 0.5.0, because the mechanism that they drive has changed. Ten pass after these changes. None was run against the release that had its bug, so they are weaker evidence than the originals.

| Bug | Change to the script | Result |
|---|---|---|
| A stale confirmation of a freeze undoes a purge | The freeze is no request of its own, so the follower's metadata is held during `finish` | All 36 purges through that follower got 503 |
| A paused coordinator extends a suppression entry | The orders have `standing: false` | 60 later documents survived the restore |
| A deletion bypasses `max_matches` | The submission may be refused | It got 400 at once, so no deletion could overlap it. All 5,000 matches survived |
| Failed mounts lose a retained registry | A 503 that reports the loss counts as correct | Two databases refused the purged revision, and one reported the loss |
| The audit skips the target of a cancelled move | The order goes to the leader if the stale node refuses it | The receipt stayed `saved`, and owed that node |
| A receipt omits the purges of an overlapping restore | The order starts just before `finish` | It counted all 20,000 |
| Index definitions block a revocation | They fill the database's own limit | All requests for other databases succeeded |
| Long index names stop a node | The names have the maximum length | No node stopped |
| The purge feed answers 410 while a copy is down | The second move is not awaited, because it waits for the consumer | The feed delivered the id |
| `purge_seq` decreases after a reboot | It is a hash, so each purge must give a new value | It did |

The script of [E2](bugs/E2-search-misses-move-target.md) could not be adapted. It needs an unsaved write on one copy only. In four variants, the coordinator refused the write before any copy stored it.
That bug has only its test in the simulator.
