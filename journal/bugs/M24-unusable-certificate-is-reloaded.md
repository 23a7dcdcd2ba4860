# M24: a certificate that peers refuse replaces the working one

**Found by** an independent test, run by a model.

**Symptom.** After a renewal with the wrong host or authority, the node was isolated at its next reconnection.

**Cause.** The reload tested only that the key belongs to the certificate.

**Fix.** It runs a mutual handshake in memory with the new files and the node's own host, and checks the validity period of the HTTP certificate. Each listener keeps its former context if its check fails. Refused files are tried again each minute, because a certificate can become valid.

**Test.** `CertificateReloaderTest`.

**Cost.** None.
