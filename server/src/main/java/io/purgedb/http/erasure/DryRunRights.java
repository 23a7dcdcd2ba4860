package io.purgedb.http.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.erasure.ErasureService;
import io.purgedb.http.Json;
import io.purgedb.http.Request;
import io.purgedb.http.auth.Permission;
import io.purgedb.http.auth.SecurityObject;
import io.purgedb.model.DatabaseException;
import io.purgedb.rule.JsonHasher;

/**
 * Keeps an eraser from deriving values that it may not read from dry runs, and from orders that
 * fail before any effect.
 */
final class DryRunRights {
  private DryRunRights() {}

  /**
   * Throws status 403 if {@code scope} has a range or pattern and may scan an unreadable document.
   */
  static void checkScope(Request request, ErasureService.Scope scope) {
    if (request.getEditCaller().isAdmin()
        || !(scope instanceof ErasureService.SelectorScope matches)) {
      return;
    }
    DatabaseInfo database = request.getDatabase();
    SecurityObject security =
        SecurityObject.parse(Json.parse(database.getSecurityJson().getBytes(UTF_8)));
    if (security.hasPermission(request.getCaller(), Permission.READ, matches.partition())
        && !database.getHolds().mayBlockReadsIn(matches.partition())) {
      return;
    }
    try {
      new JsonHasher(database.hashKey()).hashCondition(matches.selector().getCondition());
    } catch (DatabaseException _) {
      throw DatabaseException.createForbidden(
          "A selector with other than equality conditions needs the right to read every document of the partition.");
    }
  }
}
