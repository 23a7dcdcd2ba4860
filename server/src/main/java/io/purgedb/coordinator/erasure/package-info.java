/**
 * Erasure orders: durable bulk purges, and receipts that say when their bytes have left every file.
 * {@link ErasureService} is thread-safe, and keeps its state on the loop of the first worker. The
 * steps of one order run one after another, on whichever loop completed the previous step. Each
 * {@link ErasureAuditor} runs on the loop of its worker.
 */
@NullMarked
package io.purgedb.coordinator.erasure;

import org.jspecify.annotations.NullMarked;
