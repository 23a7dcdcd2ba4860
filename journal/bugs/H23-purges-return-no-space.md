# H23: purges returned no space below the reserve

**Found by** an independent test of storage faults, run by a model.

**Symptom.** Purging 13 of 70 MiB lowered the free space from 126 to 122 MiB, so writes stayed refused.

**Cause.** Each worker kept up to four retired segments for reuse, and left 2 MiB of obsolete bytes uncompacted.

**Fix.** Below twice the reserve, a worker keeps no surplus segment. Below the reserve it leaves 0.5 MiB. The same purge now raises the free space to 131 MiB.

**Cost.** Near the reserve, more segments are zeroed and created again. Reasoned, not measured.

**Tests.** `FullDiskStoreTest.purgesReturnTheirSpaceBelowTheReserve`.
