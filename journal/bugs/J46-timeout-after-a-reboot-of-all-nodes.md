# J46: one fault run timed out after a reboot of all nodes

**Found by** one run of `bin/scenario faults`, at a load average above 160 on 32 cores. Its cause is unknown.

**Not reproduced.** `bin/scenario faults --faults REBOOT_ALL --rounds 10 --heap-megabytes 1024` passed on a development build of 0.6.0, at a load average of about 50.

**Fix and test.** None.
