# Proof of an erasure

A receipt of 0.2.0 had no link to its targets or its user, and anyone could have written it.

## The digest of the targets

| Option | Why not |
|---|---|
| Hash of the sorted ids | A selector order finds its ids in batches, and would have to store all of them until its end |
| Hash chain | The verifier would need the order of the scan |
| Sum or XOR of 256-bit hashes | The holder of the key can construct another list with the same digest |
| **Product modulo a 3,072-bit prime (MuHash)** | Chosen. The running order stores one number |

An offline verifier needs the key, so the key travels with the receipt. It is derived for each order from the database's hash key, and
so survives a restore without being stored. It is outside the signature: a published receipt can omit it. Whoever has the
database's hash key can test a guessed list against a receipt, as they can test a guessed id against the registry.

## The signature

| Option | Why not |
|---|---|
| A key in the cluster metadata | A further secret on each disk, with its own creation and rotation |
| Sign once, when the order is erased | Earlier receipts would have none, and a leaked key could not be replaced |
| **Derive the key from `cluster.secret`, and sign on read** | Chosen. A listing is unsigned, since it may have 1,000 receipts |

The signature states what the cluster reports. It does not protect against its operator, who has the secret.
Node.js's `crypto.verify` accepted a receipt with non-ASCII text, given only the documented serialization.
