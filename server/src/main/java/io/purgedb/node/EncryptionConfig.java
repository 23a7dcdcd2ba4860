package io.purgedb.node;

import java.util.List;

/**
 * The {@code encryption} section of {@code node.yaml}, described in {@code
 * docs/guide/encryption.md}. With neither setting, the node does not encrypt.
 *
 * @param keyFile absolute, or relative to the directory of {@code node.yaml}
 * @param keyCommand a program and its arguments, which runs in that directory
 */
public record EncryptionConfig(String keyFile, List<String> keyCommand) {
  public static final EncryptionConfig DEFAULT = new EncryptionConfig("", List.of());

  public EncryptionConfig {
    if (!keyFile.isEmpty() && !keyCommand.isEmpty()) {
      throw new ConfigException("key_file and key_command must not be set together");
    }
    keyCommand = List.copyOf(keyCommand);
  }
}
