package io.purgedb.script;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.model.DatabaseException;
import io.purgedb.selector.JsonTrees;
import tools.jackson.databind.JsonNode;

/** The outcome of one call of a {@link Script}. {@code output} is UTF-8. */
public record ScriptResult(Status status, byte[] output) {
  /** Selects the meaning of the output. */
  public enum Status {
    /** See {@link Script.Kind}. */
    RETURNED,
    /** The output is a JSON object with the strings {@code error} and {@code reason}. */
    THROWN,
    /** The function does not compile or exceeded a limit. The output is the reason. */
    ABORTED
  }

  private static final String ERROR_NAME = "script_error";

  /** Written by {@code runtime.js}. */
  private static final String COMPILE_ERROR_PREFIX = "The function does not compile: ";

  public static ScriptResult createAborted(String reason) {
    return new ScriptResult(Status.ABORTED, reason.getBytes(UTF_8));
  }

  /** Returns the output of a call that returned, or throws the error for a client. */
  public byte[] requireOutput() {
    return switch (status) {
      case RETURNED -> output;
      case ABORTED -> throw createError(new String(output, UTF_8));
      case THROWN -> {
        JsonNode thrown = JsonTrees.parse(output);
        String error = thrown.path("error").stringValue("");
        String reason = thrown.path("reason").stringValue("");
        throw switch (error) {
          case "forbidden" -> DatabaseException.createForbidden(reason);
          case "unauthorized" -> new DatabaseException(401, error, reason);
          default -> createError("The function threw " + reason);
        };
      }
    };
  }

  public static DatabaseException createError(String reason) {
    return new DatabaseException(500, ERROR_NAME, reason);
  }

  /**
   * Returns whether {@code error} is the failure of a function on one document, after which nothing
   * is stored. That excludes a source that does not compile, for which a replicator must not skip
   * the document.
   */
  public static boolean isScriptError(DatabaseException error) {
    return error.getError().equals(ERROR_NAME)
        && !error.getReason().startsWith(COMPILE_ERROR_PREFIX);
  }
}
