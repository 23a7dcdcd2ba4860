/**
 * Erasure orders: durable bulk purges, and receipts that say when their bytes have left every file.
 * Each order is an {@link OrderJob}, and a database's {@link BatchJob} decides its selector orders.
 * {@link ErasureService} is thread-safe, and keeps its state on the loop of the first worker. Each
 * {@link ErasureAuditor} runs on the loop of its worker.
 */
@NullMarked
package io.purgedb.erasure;

import org.jspecify.annotations.NullMarked;
