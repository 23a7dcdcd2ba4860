package io.purgedb.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@link AdminService#acceptLoss}.
 *
 * @param copyCount the copies that return to service; 0 in a dry run
 * @param warning what may be missing or come back in {@code shards}, or null if there are none
 */
public record AcceptedLoss(int copyCount, List<ShardLoss> shards, @Nullable String warning) {
  static final AcceptedLoss OF_METADATA =
      new AcceptedLoss(
          0,
          List.of(),
          "The latest metadata is lost: a database or a legal hold may be missing, and a deleted database or an earlier"
              + " _security may return. Once that is accepted, run accept-loss again for the shards.");
}
