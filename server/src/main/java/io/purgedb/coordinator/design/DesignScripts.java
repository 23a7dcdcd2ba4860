package io.purgedb.coordinator.design;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Interner;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.index.view.BuiltInReducer;
import io.purgedb.index.view.ViewDefinition;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Hashing;
import io.purgedb.script.Script;
import io.purgedb.selector.JsonTrees;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Finds the JavaScript functions of a design document. */
public final class DesignScripts {
  static final String VALIDATION = "validate_doc_update";

  /** These keep the definitions of one design document within the limits of the metadata. */
  private static final int MAX_VIEW_BYTES = 128 << 10;

  private static final int MAX_VALIDATION_BYTES = 96 << 10;
  private static final int MAX_VIEW_COUNT = 200;
  private static final String VIEW_LIMIT_REASON =
      "`views` exceeds %d views, or %d bytes with the modules of each."
          .formatted(MAX_VIEW_COUNT, MAX_VIEW_BYTES);

  /** Starts the field of a validation's modules if they are too large for the metadata. */
  private static final String DIGEST_PREFIX = "sha256:";

  private static final Pattern REQUIRE = Pattern.compile("\\brequire\\b");
  private static final Pattern REQUIRE_OR_THIS = Pattern.compile("\\b(require|this)\\b");
  private static final Set<String> FUNCTION_MEMBERS =
      Set.of("views", "filters", "shows", "lists", "updates", "rewrites", "nouveau", VALIDATION);

  /** A feed keeps its filter while it waits, so thousands must share one copy of a library. */
  private static final Interner<String> FILTER_TEXTS = Interner.newWeakInterner();

  private DesignScripts() {}

  static boolean isJavaScript(JsonNode root) {
    return root.path("language").stringValue("javascript").equalsIgnoreCase("javascript");
  }

  /**
   * Returns the function {@code name} in the {@code filters} of {@code body}, or throws status 404.
   */
  public static Script getFilter(long databaseId, String designId, byte[] body, String name) {
    JsonNode root = JsonTrees.parseMembers(body, Set.of("language", "filters")::contains);
    String source = root.path("filters").path(name).stringValue(null);
    if (source == null || !isJavaScript(root)) {
      throw DatabaseException.createNotFound("The design document has no such JavaScript filter.");
    }
    return internTexts(
        new Script(
            databaseId,
            Script.Kind.FILTER,
            source,
            addId(formatModules(body, source), designId, source)));
  }

  /** Returns the map function of {@code view}, for use as a filter. */
  public static Script getViewFilter(long databaseId, IndexDefinition view) {
    return internTexts(listViewScripts(databaseId, view).getFirst());
  }

  private static Script internTexts(Script script) {
    return new Script(
        script.databaseId(),
        script.kind(),
        FILTER_TEXTS.intern(script.source()),
        FILTER_TEXTS.intern(script.modules()));
  }

  /** Returns the functions of {@code definition} if it is a view, the map function first. */
  public static List<Script> listViewScripts(long databaseId, IndexDefinition definition) {
    if (definition.type() != IndexDefinition.Type.VIEW) {
      return List.of();
    }
    ViewDefinition view = ViewDefinition.parseFields(definition.fields());
    return Stream.concat(
            Stream.of(view.createMapScript(databaseId)),
            Stream.ofNullable(view.findReduceScript(databaseId)))
        .toList();
  }

  /** Returns whether the modules of {@code validation} are only in its design document. */
  public static boolean needsDesignDocument(IndexDefinition validation) {
    return validation.fields().getLast().startsWith(DIGEST_PREFIX);
  }

  /**
   * Returns the function of {@code validation}, or throws status 503 if its modules have changed.
   *
   * @param body that of its design document, which is read only if {@link #needsDesignDocument}
   */
  public static Script createValidation(long databaseId, IndexDefinition validation, byte[] body) {
    String source = validation.fields().getFirst();
    String modules = validation.fields().getLast();
    if (needsDesignDocument(validation)) {
      modules = formatModules(body, source);
      if (!computeDigest(modules).equals(validation.fields().getLast())) {
        throw DatabaseException.createUnavailable(
            "`" + validation.designDocumentId() + "` changed during the request.");
      }
    }
    return new Script(
        databaseId,
        Script.Kind.VALIDATION,
        source,
        addId(modules, validation.designDocumentId(), source));
  }

  private static String computeDigest(String modules) {
    return DIGEST_PREFIX
        + HexFormat.of().formatHex(Hashing.getSha256().digest(modules.getBytes(UTF_8)));
  }

  /** Adds the {@code _id} that {@code source} can read from {@code this}. */
  private static String addId(String modules, String designId, String source) {
    if (!REQUIRE_OR_THIS.matcher(source).find()) {
      return modules;
    }
    String member = "{\"_id\":" + JsonNodeFactory.instance.stringNode(designId);
    return member + (modules.equals(Script.NO_MODULES) ? "" : ",") + modules.substring(1);
  }

  private static IndexDefinition defineValidation(String designId, String source, String modules) {
    return new IndexDefinition(
        0,
        designId,
        VALIDATION,
        IndexDefinition.Type.SCRIPT_VALIDATION,
        normalizeFields(List.of(source, modules)));
  }

  static List<IndexDefinition> parseValidation(
      String designId, byte[] body, JsonNode root, Consumer<String> reportError) {
    String source = root.path(VALIDATION).stringValue();
    String modules = formatModules(body, source);
    IndexDefinition definition = defineValidation(designId, source, modules);
    if (measureDefinition(definition) > MAX_VALIDATION_BYTES) {
      definition = defineValidation(designId, source, computeDigest(modules));
    }
    if (!isJavaScript(root)) {
      reportError.accept("A function as `validate_doc_update` needs the `language` javascript.");
    } else if (measureDefinition(definition) > MAX_VALIDATION_BYTES) {
      reportError.accept("`validate_doc_update` exceeds " + MAX_VALIDATION_BYTES + " bytes.");
    } else {
      return List.of(definition);
    }
    return List.of();
  }

  static List<IndexDefinition> parseViews(
      String designId, JsonNode root, Consumer<String> reportError) {
    JsonNode views = root.path("views");
    if (!isJavaScript(root) || views.isMissingNode()) {
      return List.of();
    }
    if (!views.isObject()) {
      reportError.accept("`views` must be an object.");
    }
    if (JsonTrees.exceedsSize(views, MAX_VIEW_BYTES)) {
      reportError.accept(VIEW_LIMIT_REASON);
      return List.of();
    }
    List<IndexDefinition> definitions = new ArrayList<>();
    long sizeBytes = 0;
    int memberCount = 0;
    for (Map.Entry<String, JsonNode> member : views.properties()) {
      String name = member.getKey();
      boolean isLibrary = name.equals("lib") && !member.getValue().has("map");
      ViewDefinition view =
          isLibrary
              ? null
              : parseView(
                  member.getValue(),
                  root,
                  reason -> reportError.accept("The view `" + name + "` " + reason));
      if (view != null) {
        definitions.add(
            new IndexDefinition(
                0,
                designId,
                name,
                IndexDefinition.Type.VIEW,
                normalizeFields(view.formatFields())));
        sizeBytes += measureDefinition(definitions.getLast());
      }
      if (sizeBytes > MAX_VIEW_BYTES || ++memberCount > MAX_VIEW_COUNT) {
        reportError.accept(VIEW_LIMIT_REASON);
        return List.of();
      }
    }
    return definitions;
  }

  private static @Nullable ViewDefinition parseView(
      JsonNode view, JsonNode root, Consumer<String> reportError) {
    JsonNode options = root.path("options");
    String map = view.path("map").stringValue("");
    String reduce = view.path("reduce").stringValue("").strip();
    if (map.isEmpty() || (view.hasNonNull("reduce") && !view.path("reduce").isString())) {
      reportError.accept("needs a string as `map`, and a string or nothing as `reduce`.");
    } else if (reduce.startsWith("_") && BuiltInReducer.findByName(reduce).isEmpty()) {
      reportError.accept("has the unknown built-in reducer `" + reduce + "`.");
    } else if (view.path("options").has("collation")
        || options.path("local_seq").booleanValue(false)) {
      reportError.accept("has one of the unsupported options `collation` and `local_seq`.");
    } else {
      return new ViewDefinition(
          map,
          REQUIRE.matcher(map).find()
              ? addLibrary(JsonNodeFactory.instance.objectNode(), root)
              : Script.NO_MODULES,
          reduce,
          !options.path("partitioned").booleanValue(true),
          options.path("include_design").booleanValue(false));
    }
    return null;
  }

  /** Returns the design document without its other functions, if {@code source} can refer to it. */
  private static String formatModules(byte[] body, String source) {
    return REQUIRE_OR_THIS.matcher(source).find()
        ? addLibrary(
            JsonTrees.parseMembers(body, name -> !FUNCTION_MEMBERS.contains(name)),
            JsonTrees.parseMembers(body, "views"::equals))
        : Script.NO_MODULES;
  }

  private static String addLibrary(ObjectNode modules, JsonNode root) {
    if (root.path("views").has("lib")) {
      modules.putObject("views").set("lib", root.path("views").path("lib"));
    }
    return modules.toString();
  }

  /**
   * Replaces unpaired surrogates as the metadata does, so that a stored definition equals its
   * source.
   */
  private static List<String> normalizeFields(List<String> fields) {
    return fields.stream().map(field -> new String(field.getBytes(UTF_8), UTF_8)).toList();
  }

  private static int measureDefinition(IndexDefinition definition) {
    return (definition.designDocumentId() + definition.name() + definition.fields())
        .getBytes(UTF_8)
        .length;
  }
}
