package io.purgedb.system.history;

import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The content of an attachment is JSON, and a function of its name. */
public final class GeneratedAttachment {
  /** Above the 4 KiB up to which an attachment is part of its revision. */
  private static final int CHUNKED_SIZE_BYTES = 5_000;

  private GeneratedAttachment() {}

  public static JsonNode createContent(String name) {
    int repeatCount = name.hashCode() % 4 == 0 ? 1 : CHUNKED_SIZE_BYTES / name.length();
    return JsonMapper.shared().createObjectNode().put("content", name.repeat(repeatCount));
  }
}
