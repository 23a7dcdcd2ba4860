package io.purgedb.http.query;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.http.Handler;
import io.purgedb.http.Json;
import io.purgedb.http.JsonScanner;
import io.purgedb.http.Parameters;
import io.purgedb.http.Request;
import io.purgedb.http.RouteParameters;
import io.purgedb.model.DatabaseException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** The parameters that the query endpoints share. */
final class QueryParameters {
  /** In a URL these hold JSON text; the others hold a string without its quotes. */
  private static final Set<String> JSON_NAMES =
      Set.of("key", "keys", "startkey", "start_key", "endkey", "end_key");

  private static final int MAX_INLINE_BODY_BYTES = 16 << 10;

  private QueryParameters() {}

  /** Returns the parameters of the URL and, where it lacks them, of the JSON body of a POST. */
  static Parameters read(Request request, Set<String> knownNames) {
    if (!request.getMethod().equals(HttpMethod.POST) || request.getBody().length == 0) {
      return request.getParameters();
    }
    request.requireJsonContentType();
    return request.getParameters().withDefaults(readBody(request.getBody(), knownNames));
  }

  /** Returns the members of a JSON object, in the form that they have in a URL. */
  static Map<String, String> readBody(byte[] body, Set<String> knownNames) {
    Json.validateText(body);
    JsonScanner scanner = new JsonScanner(body);
    if (scanner.peekByte() != '{') {
      throw DatabaseException.createBadRequest("Request body must be a JSON object");
    }
    Map<String, String> bodyValues = new LinkedHashMap<>();
    for (boolean hasNext = scanner.beginObject(); hasNext; hasNext = scanner.continueObject()) {
      String name = scanner.readName();
      int firstByte = scanner.peekByte();
      bodyValues.put(
          name,
          firstByte == '"' && !JSON_NAMES.contains(name)
              ? scanner.readString()
              : new String(scanner.readRawValue(), StandardCharsets.UTF_8));
      if (firstByte == 'n' && !JSON_NAMES.contains(name)) {
        bodyValues.remove(name);
      }
    }
    RouteParameters.checkNames(bodyValues.keySet(), knownNames);
    return bodyValues;
  }

  /** Returns a handler that parses and plans a large request on another thread. */
  static Handler offloadLargeRequests(Handler handler) {
    return request ->
        request.getBody().length <= MAX_INLINE_BODY_BYTES
            ? handler.handle(request)
            : request
                .getResources()
                .offloadTask(() -> handler.handle(request))
                .thenCompose(Function.identity());
  }
}
