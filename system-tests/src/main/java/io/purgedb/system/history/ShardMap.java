package io.purgedb.system.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Maps a document id to its nodes by the {@code table} of docs/reference/routing.md. */
public record ShardMap(JsonNode table) {
  @JsonIgnore
  public boolean isPartitioned() {
    return table.required("partitioned").booleanValue();
  }

  @JsonIgnore
  public int getShardCount() {
    return table.required("shards").size();
  }

  public int computeShardIndex(String id) {
    long hash = computeHash(isPartitioned() ? id.substring(0, id.indexOf(':')) : id);
    return (int) ((hash * getShardCount()) >>> Integer.SIZE);
  }

  public List<Integer> listHolderIds(String id) {
    return table
        .required("shards")
        .required(computeShardIndex(id))
        .valueStream()
        .map(JsonNode::intValue)
        .toList();
  }

  private long computeHash(String routingKey) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(HexFormat.of().parseHex(table.required("salt").stringValue()));
      return Integer.toUnsignedLong(
          ByteBuffer.wrap(digest.digest(routingKey.getBytes(UTF_8))).getInt());
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
