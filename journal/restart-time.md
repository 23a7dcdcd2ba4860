# Where a restart spends its time

## Problem

On twelve machines with 20M documents each, a rebooted zone passed `/_up` after 32 to 42 s, under 32,600 requests/s. The targets are 10 s for a restarted process and 20 s for a reboot.

## Measurement

One run of each case, with 10M documents on each of three nodes of one machine; [Performance](../docs/performance.md#restart-and-verify) has the command. The restarted node served after 7.1 s and the rebooted one after 8.9 s.
No request through the other nodes failed, and their worst second had a read p99 of 14 and 19 ms. A wall-clock profile of the reboot gave, as the mean of four workers:

| Phase | Seconds | Grows with the documents |
|---|--:|---|
| The JVM, the configuration and the metadata, by subtraction | 3.1 | No |
| Opening the segments | 0.3 | Yes |
| Reading the snapshot | 0.6 | Yes |
| Replay; 0.5 s of it searches the ready segments for a later record | 0.6 | Up to 256 B for each key, or 1 GiB |
| Change lists and hash tables | 0.6 | Yes |
| Cleanup | 0.15 | With the reused ready segments |
| The scans for rules and chunks, and the rest of the worker | 0.95 | In part |
| The HTTP routes | 0.6 | No |
| Recovery from the peers | 1.8 | With the downtime |
| The warm-up that `/_up` waits for | 4.8 | No; at most 12 s |

By calculation, 20M documents would serve after about 9 s and 11 s, and pass `/_up` 5 s later. A kill just before a snapshot adds the replay of about 1.3M records for each worker.
**This does not explain the 32 to 42 s.** Those machines had 8 cores, their own disks, four times the load, and over 40 s of writes to catch up with. The disk here may be cached by its host.

A second run with 20M documents printed its results only at its end, and reached its time limit first. So that size remains unmeasured.

## Changes

| Change | Gain |
|---|---|
| A change list sorts one array of packed longs, instead of two by radix | Three builds of 1.6M keys took 414, 451 and 438 ms of CPU against 862, 631 and 842 with 5% of the keys updated. With as many updates as keys: 347, 337 and 370 against 604, 493 and 761 |
| A start [does not zero](segment-keys.md) reused segments whose keys are destroyed | Up to a twelfth of the log in writes, by calculation. The measured node had not compacted yet |

Both followed the measurement above.

## Not built

- **A durable bound of the written range,** so that replay need not search the ready segments. They are at least 200 MB for each worker of a large node, and are read from the device at every start, which matters on a slow disk.
- **Opening the stores beside the metadata, and the routes beside the stores.** At most about 1 s.
- **A shorter snapshot interval.** Snapshots already take about half as many device bytes as the log.
