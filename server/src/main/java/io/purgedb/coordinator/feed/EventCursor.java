package io.purgedb.coordinator.feed;

import io.purgedb.admin.AdminJson;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Checksums;
import io.purgedb.shard.ShardPosition;
import java.util.Base64;
import java.util.List;
import tools.jackson.core.JacksonException;

/**
 * A consumer's position in the events of one range of shards. The text is {@value #PREFIX}, this
 * record as JSON in URL-safe Base64, a point, and the CRC-32C of that JSON.
 *
 * @param history identifies the database in which {@code changes} and {@code holds} are valid
 * @param purges the text of a {@link FeedCursor}
 * @param changes a position for each shard of {@code range}
 */
public record EventCursor(
    ShardRange range,
    String history,
    String purges,
    List<ShardPosition> changes,
    HoldProgress holds) {
  private static final String PREFIX = "e1.";

  /** Returns false for a cursor of the purges alone. */
  public static boolean isEventCursor(String text) {
    return text.startsWith(PREFIX);
  }

  /** Throws status 400 for malformed {@code text}. */
  public static EventCursor parse(String text) {
    String[] parts = text.split("\\.", 3);
    try {
      if (isEventCursor(text) && parts.length == 3) {
        byte[] json = Base64.getUrlDecoder().decode(parts[1]);
        if (parts[2].equals(formatChecksum(json))) {
          return AdminJson.MAPPER.readValue(json, EventCursor.class);
        }
      }
    } catch (IllegalArgumentException | JacksonException _) {
      throw FeedCursor.createFormatError();
    }
    throw FeedCursor.createFormatError();
  }

  public String formatText() {
    byte[] json = AdminJson.MAPPER.writeValueAsBytes(this);
    return PREFIX
        + Base64.getUrlEncoder().withoutPadding().encodeToString(json)
        + "."
        + formatChecksum(json);
  }

  private static String formatChecksum(byte[] json) {
    return Integer.toHexString(Checksums.computeCrc32c(json, 0, json.length));
  }

  /** Unlike that of a change token, it outlasts the release of a hold. */
  static String identifyHistory(DatabaseInfo database, String clusterId) {
    return Long.toHexString(database.computeTimeline(clusterId));
  }
}
