# M290: large writes on slow disks took half as long again as in 0.5.0

**Found by** a timeout in `LegacyOrderTest`, and measured by a model. No release had the defect.

**Symptom.** On simulated disks of 2 MB/s, the first write of 4 MB took 13.0 s, beyond the request timeout, and a later one 3.6 s. Under the rule of 0.5.0 they took 8.8 and 2.5 s.

**Cause.** Since [N77](N77-conflict-purges-block-full-disk.md), a write leaves the space to rewrite the largest record, which may be its own. The proposer and then its peer each wrote those zeros first.

**Fix.** A store keeps three times its largest record ready in the background, instead of twice. A record that becomes the largest does not wait for the space of its own rewrite while the disk has room for it above the reserve.
At eight rates from 1 to 12 MB/s, the first write then took as long as under the rule of 0.5.0, and the later one about as long.

**Cost.** One more largest record of disk space for each worker. If another program takes the whole reserve in the seconds after such a write, a purge of a conflict beside it waits for free space.

**Test.** `DiskBandwidthTest.largeWriteWaitsOnlyForItsOwnSpaceAndThatOfItsCompaction`. To reach a state without that space, two cases of `FullDiskAdmissionTest` now delete four more ready segments.
