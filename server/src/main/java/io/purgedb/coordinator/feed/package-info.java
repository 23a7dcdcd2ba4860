/**
 * The purge feed for external consumers. {@link PurgeFeed} is thread-safe and keeps no state: a
 * consumer is a property of its database, a checkpoint on each copy, and a cursor that the consumer
 * holds. Each {@link FeedSource} runs on the loop of its worker.
 */
@NullMarked
package io.purgedb.coordinator.feed;

import org.jspecify.annotations.NullMarked;
