# S11: a cluster certificate of another host was accepted

**Found by** an independent test of access control, run by a model.

**Symptom.** A node whose certificate named another host joined and served documents.

**Cause.** TLS checks only the server's name, and either node may open the connection.

**Fix.** `ServerHandshake` checks the client's certificate against the host of the node id that it claims. The JDK has no public host name verifier, so it uses that of Apache HttpClient. A node id without a known address is still admitted by the authority and the secret alone: a node with stale metadata must hear from a new member. `PeerAddresses` checks such a connection once the address is known, as after `node add`, and closes it on a mismatch.

**Cost** (reasoned, not measured). About 2 MB of libraries. A node whose certificate has the wrong name can no longer connect.

**Test.** `TlsTest.certificateMustNameTheHostOfTheConnectingNode` and `certificateOfAnotherHostIsDisconnectedOnceItsNodeHasAnAddress`.

**Remains.** Unknown node ids: `TlsTest.expectedFailureCertificateOfAnotherHostIsRefusedForAnUnknownNodeId`. Three fixes were examined, and none was built:

- Refusing unknown ids. The metadata keeps no address of a removed node, which must connect to learn that it has to erase its copies. A member with an empty disk may know no current node.
- Admitting them only to the metadata channel, on which they could add themselves as members.
- Comparing the certificate with the socket's source address. That fails behind address translation, and stops nobody who has the secret and a certificate of their own host.

For an unknown id, no trusted source names a host that the certificate could be compared with. So a node can only admit or refuse all such ids.

**Fixed in 0.5.0** by the first option. The metadata now keeps the host of each removed node, so it can connect. A member with an empty disk needs one current member in its `node.yaml`, from which it learns the others.
The late check of `PeerAddresses` is deleted. Tests: `TlsTest.certificateOfAnotherHostIsRefusedForAnUnknownNodeId` and `removedNodeConnectsOnlyWithACertificateOfItsHost`.
