package io.purgedb.http.query;

import io.purgedb.http.Request;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.selector.FieldPath;
import io.purgedb.selector.Projection;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** An object in the body of {@code _find} or {@code _index}. Errors have CouchDB's names. */
record MangoOptions(JsonNode object) {

  static MangoOptions readBody(Request request, Set<String> knownNames) {

    return parse(request.parseJsonObject(), knownNames);
  }

  static MangoOptions parse(JsonNode object, Set<String> knownNames) {
    for (String name : object.propertyNames()) {
      if (!knownNames.contains(name)) {
        throw new DatabaseException(
            400, "invalid_key", "Invalid key " + name + " for this request.");
      }
    }
    return new MangoOptions(object);
  }

  /** Returns the id of the design document {@code name}, which may have the prefix already. */
  static String toDesignId(String name) {
    return name.startsWith(Document.DESIGN_PREFIX) ? name : Document.DESIGN_PREFIX + name;
  }

  /** Returns null if {@code fields} selects the whole document. */
  static @Nullable Projection parseProjection(JsonNode fields) {
    if (fields.isMissingNode() || "all_fields".equals(fields.stringValue(""))) {
      return null;
    }
    if (!fields.isArray() || !fields.valueStream().allMatch(JsonNode::isString)) {
      throw createError("invalid_fields", "fields", "an array of field paths");
    }
    return fields.isEmpty()
        ? null
        : new Projection(
            fields.valueStream().map(name -> FieldPath.parse(name.stringValue())).toList());
  }

  JsonNode getRequired(String name) {
    if (!object.has(name)) {
      throw new DatabaseException(400, "missing_required_key", "Missing required key: " + name);
    }
    return object.path(name);
  }

  boolean getBoolean(String name, boolean defaultValue) {
    JsonNode value = object.path(name);
    if (!value.isMissingNode() && !value.isBoolean()) {
      throw createError("invalid_boolean", name, "true or false");
    }
    return value.booleanValue(defaultValue);
  }

  long getCount(String name, long defaultValue) {
    JsonNode value = object.path(name);
    if (!value.isMissingNode() && (!value.isIntegralNumber() || value.longValue(-1) < 0)) {
      throw createError("invalid_non_neg_integer", name, "a non-negative integer");
    }
    return value.longValue(defaultValue);
  }

  /** Returns null for a missing or null member. */
  @Nullable String findString(String name, String error) {
    if (!object.hasNonNull(name)) {
      return null;
    }
    if (!object.path(name).isString()) {
      throw createError(error, name, "a string");
    }
    return object.path(name).stringValue();
  }

  static DatabaseException createError(String error, String name, String expected) {
    return new DatabaseException(400, error, "`" + name + "` must be " + expected + ".");
  }
}
