# J51: a node of the earlier release kept its connections through a raise

**Found by** a reading of the code by a model.

**Symptom.** A node of 0.5.0 that connected before the feature level was raised, and was added during the raise, kept those connections. It could then get messages that it does not understand.

**Cause.** Only the handshake compared the levels, and the raise checks only the members.

**Fix.** A node remembers the sockets of earlier releases, and closes those that its level excludes whenever it applies new metadata. The handshake then refuses the node until it is upgraded.

**Cost.** None.

**Test.** `TcpTransportTest.raiseOfTheFeatureLevelDisconnectsOnlyNodesOfAnEarlierRelease`.
