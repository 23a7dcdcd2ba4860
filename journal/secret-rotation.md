# Rotating the cluster secret

## Problem

A new `cluster.secret` needed a restart of all nodes together. It also ended every session, renamed the markers, which counts as a reboot of all nodes, and changed the key that signs receipts.

## The secret

| Option | Why not |
|---|---|
| A client sends one proof for each of its secrets | Two rolling restarts instead of three, but the handshake would change before either side knows the feature level |
| The secret in the metadata | A node needs it to reach the metadata |
| **A server accepts a second secret, and answers with the one that the client proved** | Chosen. No byte of the handshake changes |

A cookie under the alternate secret is renewed at once, so active sessions survive. The markers' directory is named after the secret, so a node whose secrets were exchanged locks it and renames it.
A name that does not depend on the secret would have lost the markers at the upgrade, and again at a rollback.

## The receipt key

This reverses the [earlier choice](receipt-proof.md#the-signature) of a derived key: its objection, a further secret on each disk, ended with encryption at rest.

| Option | Why not |
|---|---|
| A key file in `node.yaml` | Without the setting, a rotation of the secret would still change the key. The nodes could disagree, and nothing would list former keys |
| A random key for every cluster at level 7 | Receipts would stop verifying with the key that an operator had published in advance |
| **A property of the metadata: random for a cluster without databases, and otherwise the derived key** | Chosen |

So an upgraded cluster's key still follows from its former secret, until the operator rotates it. A read at level 7 waits for the first key, or an early `GET /_receipt_key` would return one that never signs.
`verify-receipt` tries each listed key instead of the one that `key_id` names, because receipts of earlier releases have no id.
