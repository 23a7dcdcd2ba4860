package io.purgedb.http.query;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.http.Handler;
import io.purgedb.http.Parameters;
import io.purgedb.http.Request;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** The parameters that the query endpoints share. */
final class QueryParameters {
  /** In a URL these hold JSON text; the others hold a string without its quotes. */
  private static final Set<String> JSON_NAMES =
      Set.of("key", "keys", "startkey", "start_key", "endkey", "end_key");

  private static final int MAX_INLINE_BODY_BYTES = 16 << 10;

  private QueryParameters() {}

  /** Returns the parameters of the URL and, where it lacks them, of the JSON body of a POST. */
  static Parameters read(Request request) {
    if (!request.getMethod().equals(HttpMethod.POST) || request.getBody().length == 0) {
      return request.getParameters();
    }
    Map<String, String> bodyValues = new LinkedHashMap<>();
    Map<String, JsonNode> trees = new HashMap<>();
    for (Map.Entry<String, JsonNode> member : request.parseJsonObject().properties()) {
      JsonNode value = member.getValue();
      if (value.isContainer()) {
        trees.put(member.getKey(), value);
      }
      if (!value.isNull()) {
        boolean isText = value.isString() && !JSON_NAMES.contains(member.getKey());
        bodyValues.put(member.getKey(), isText ? value.stringValue() : value.toString());
      }
    }
    return request.getParameters().withDefaults(bodyValues, trees);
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

  /** Refuses parameters that would change the result, so that none is silently ignored. */
  static void requireAbsent(Parameters parameters, String... names) {
    for (String name : names) {
      if (parameters.findString(name) != null) {
        throw Parameters.createError(name, "no value, because the parameter is not supported");
      }
    }
  }
}
