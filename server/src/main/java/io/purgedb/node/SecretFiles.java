package io.purgedb.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads files that hold one secret each. */
public final class SecretFiles {
  private SecretFiles() {}

  /**
   * Returns the text of {@code file} without a byte order mark and final line breaks, or throws a
   * {@link ConfigException} that names {@code setting}.
   */
  public static String readSecret(String setting, Path file) {
    try {
      return Files.readString(file).replaceAll("^\\uFEFF|[\\r\\n]+\\z", "");
    } catch (IOException _) {
      throw new ConfigException(setting + " is " + file + ", which is not a readable UTF-8 file");
    }
  }
}
