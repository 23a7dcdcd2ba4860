# S11: a cluster certificate of another host was accepted

**Found by** an independent test of access control, run by a model.

**Symptom.** A node whose certificate named another host joined and served documents.

**Cause.** TLS checks only the server's name, and either node may open the connection.

**Fix.** `ServerHandshake` checks the client's certificate against the host of the node id that it claims. The JDK has no public host name verifier, so it uses that of Apache HttpClient. A node id without a known address is still admitted by the authority and the secret alone: a node with stale metadata must hear from a new member.

**Cost** (reasoned, not measured). About 2 MB of libraries. A node whose certificate has the wrong name can no longer connect.

**Test.** `TlsTest.certificateMustNameTheHostOfTheConnectingNode`.

**Remains.** Unknown node ids: `TlsTest.expectedFailureCertificateOfAnotherHostIsRefusedForAnUnknownNodeId`.
