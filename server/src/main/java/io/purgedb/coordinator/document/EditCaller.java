package io.purgedb.coordinator.document;

import io.purgedb.cluster.DatabaseInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * The authenticated sender of an edit.
 *
 * @param name null for an anonymous caller
 * @param isAdmin whether it administers the edited database
 */
public record EditCaller(
    @Nullable String name, List<String> roles, boolean isAdmin, AccessGrant grant) {
  public static final EditCaller UNNAMED_ADMIN = new EditCaller(null, List.of(), true);

  /** Creates a caller whose rights depend on no lease. */
  public EditCaller(@Nullable String name, List<String> roles, boolean isAdmin) {
    this(name, roles, isAdmin, AccessGrant.INTERNAL);
  }

  /** Returns CouchDB's {@code userCtx}. */
  public ObjectNode createUserContext(DatabaseInfo database) {
    ObjectNode context =
        JsonNodeFactory.instance.objectNode().put("db", database.name()).put("name", name);
    roles.forEach(context.putArray("roles")::add);
    return context;
  }
}
