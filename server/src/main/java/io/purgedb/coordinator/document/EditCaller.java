package io.purgedb.coordinator.document;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The authenticated sender of an edit.
 *
 * @param name null for an anonymous caller
 * @param isAdmin whether it administers the edited database
 */
public record EditCaller(@Nullable String name, List<String> roles, boolean isAdmin) {
  public static final EditCaller UNNAMED_ADMIN = new EditCaller(null, List.of(), true);
}
