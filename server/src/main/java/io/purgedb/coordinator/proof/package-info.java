/**
 * The digests and signatures of erasure receipts, shared by the nodes and the offline verifier. No
 * I/O and no mutable state.
 */
@NullMarked
package io.purgedb.coordinator.proof;

import org.jspecify.annotations.NullMarked;
