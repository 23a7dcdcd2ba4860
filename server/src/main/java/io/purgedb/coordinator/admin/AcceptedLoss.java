package io.purgedb.coordinator.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@link AdminService#acceptLoss}.
 *
 * @param copyCount the copies that return to service; 0 in a dry run
 * @param warning what may be missing or come back in {@code shards}, or null if there are none
 */
public record AcceptedLoss(int copyCount, List<ShardLoss> shards, @Nullable String warning) {}
