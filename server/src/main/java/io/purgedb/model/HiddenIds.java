package io.purgedb.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * The ids of the server's own documents: {@code _local/}, the byte 0xFF, and a name. They are not
 * UTF-8, so no request can name one, and they sort after every other local id.
 */
public final class HiddenIds {
  private static final byte[] PREFIX = "_local/\377".getBytes(StandardCharsets.ISO_8859_1);

  private HiddenIds() {}

  /**
   * Returns the id for the ASCII {@code name}. The empty name yields a bound below all hidden ids.
   */
  public static byte[] createId(String name) {
    return ByteBuffer.allocate(PREFIX.length + name.length())
        .put(PREFIX)
        .put(name.getBytes(UTF_8))
        .array();
  }

  /**
   * Returns the id of an ordinary local document that no request can name or list. Unlike a hidden
   * one, it cannot use the disk reserve, and is not part of the purge registry.
   */
  public static byte[] createUnlistedId(String name) {
    byte[] id = createId(name);
    id[PREFIX.length - 1] = (byte) 0xFE;
    return id;
  }

  public static boolean isUnlisted(byte[] id) {
    return Document.hasPrefix(id, createUnlistedId(""));
  }

  public static String getName(byte[] hiddenId) {
    return new String(hiddenId, PREFIX.length, hiddenId.length - PREFIX.length, UTF_8);
  }

  public static boolean isHidden(byte[] id) {
    return Document.hasPrefix(id, PREFIX);
  }
}
