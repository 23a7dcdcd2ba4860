package io.purgedb.node;

/** A setting is invalid. The message is for the operator, and never holds a secret. */
public final class ConfigException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public ConfigException(String message) {
    super(message);
  }
}
