package io.purgedb.node;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.type.LogicalType;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLWriteFeature;

/** Converts between {@code node.yaml} and {@link NodeConfig}, and supplies the defaults. */
public final class NodeConfigFile {
  public static final int DEFAULT_HTTP_PORT = 5984;

  private static final int DEFAULT_CLUSTER_PORT = 6484;
  private static final int DEFAULT_WORKER_COUNT = 4;

  private static final String WITNESS_DIRECTORY = "witness_directory";

  /** The component of {@link NodeConfig} whose settings are at the top level of the file. */
  private static final String TUNING = "tuning";

  private static final String ALTERNATE_SECRET = "alternate_secret";
  private static final String SECURITY = "security";
  private static final String ENCRYPTION = "encryption";
  private static final String PEER_CLUSTER = "peer_cluster";

  /** Matches a line up to such a space outside a comment. YAML treats it as text. */
  private static final Pattern NO_BREAK_SPACE = Pattern.compile("(?m)^[^#\\r\\n]*?\u00A0");

  private static final YAMLMapper MAPPER =
      YAMLMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(YAMLWriteFeature.WRITE_DOC_START_MARKER)
          .changeDefaultNullHandling(_ -> JsonSetter.Value.forContentNulls(Nulls.FAIL))
          // Coercion would turn the unquoted zone 1.50 into "1.5".
          .withCoercionConfig(
              LogicalType.Textual,
              coercion ->
                  coercion
                      .setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
          .build();

  private NodeConfigFile() {}

  /**
   * Reads and validates {@code file}.
   *
   * @throws ConfigException with the file and the setting in its message
   */
  public static NodeConfig read(Path file) throws IOException {
    return read(file, System.getenv());
  }

  static NodeConfig read(Path file, Map<String, String> environment) throws IOException {
    if (!Files.exists(file)) {
      throw new ConfigException(file + " does not exist");
    }
    String text = readText(file);
    try {
      return convertYaml(file, parseYaml(file, text), environment);
    } catch (ConfigException failure) {
      Matcher space = NO_BREAK_SPACE.matcher(text);
      throw space.find()
          ? new ConfigException(
              "%s; line %d has a no-break space"
                  .formatted(failure.getMessage(), text.substring(0, space.end()).lines().count()))
          : failure;
    }
  }

  private static NodeConfig convertYaml(
      Path file, ObjectNode root, Map<String, String> environment) {
    try {
      new EnvironmentValues(environment).expandReferences(root);
      addDefaults(root);
      readSecretFile(file, root.path("cluster"), "secret");
      readSecretFile(file, root.path("cluster"), ALTERNATE_SECRET);
      addMissing(root.path("cluster"), Map.of(ALTERNATE_SECRET, ""));
      readSecretFile(file, root.path("admin"), "password_hash");
      for (JsonNode admin : root.at("/security/admins")) {
        readSecretFile(file, admin, "password_hash");
      }
      if (root.has(TUNING)) {
        throw new ConfigException(TUNING + " is not a known setting");
      }
      Tuning tuning =
          Tuning.parse(root.deepCopy().retain(Tuning.KEYS), root.at("/cluster/nodes").size());
      return MAPPER.treeToValue(root.remove(Tuning.KEYS).putPOJO(TUNING, tuning), NodeConfig.class);
    } catch (ConfigException failure) {
      throw new ConfigException(file + ": " + failure.getMessage());
    } catch (JacksonException failure) {
      throw new ConfigException(file + ": " + describeFailure(root, failure));
    }
  }

  public static String toYaml(NodeConfig config) {
    ObjectNode root = MAPPER.valueToTree(config);
    root.remove(TUNING);
    if (config.witnessDirectory().isEmpty()) {
      root.remove(WITNESS_DIRECTORY);
    }
    if (config.cluster().alternateSecret().isEmpty()) {
      root.withObjectProperty("cluster").remove(ALTERNATE_SECRET);
    }
    if (config.security().equals(SecurityConfig.DEFAULT)) {
      root.remove(SECURITY);
    }
    if (config.encryption().equals(EncryptionConfig.DEFAULT)) {
      root.remove(ENCRYPTION);
    }
    if (config.peerCluster().equals(PeerClusterConfig.DEFAULT)) {
      root.remove(PEER_CLUSTER);
    }
    return MAPPER.writeValueAsString(root.setAll(config.tuning().source()));
  }

  private static String readText(Path file) throws IOException {
    try {
      return Files.readString(file);
    } catch (CharacterCodingException _) {
      throw new ConfigException(file + " is not in UTF-8");
    }
  }

  private static ObjectNode parseYaml(Path file, String text) {
    try {
      if (MAPPER.readTree(text.getBytes(StandardCharsets.UTF_8)) instanceof ObjectNode root) {
        return root;
      }
      throw new ConfigException(file + " is not a YAML mapping");
    } catch (JacksonException failure) {
      // The parser's message quotes the source line, which may hold a secret.
      TokenStreamLocation location = failure.getLocation();
      String position = location == null ? "" : " near line " + location.getLineNr();
      boolean hasTab = String.valueOf(failure.getOriginalMessage()).contains("(TAB)");
      throw new ConfigException(
          file
              + (hasTab ? ": a tab instead of spaces" : ": invalid YAML or a duplicate key")
              + position);
    }
  }

  /** Replaces the setting {@code name_file} of {@code section} with {@code name}. */
  private static void readSecretFile(Path configFile, JsonNode section, String name) {
    String fileSetting = name + "_file";
    if (section instanceof ObjectNode mapping && mapping.has(fileSetting)) {
      if (mapping.has(name)) {
        throw new ConfigException(name + " and " + fileSetting + " must not be set together");
      }
      Path file = configFile.resolveSibling(mapping.remove(fileSetting).asString(""));
      mapping.put(name, SecretFiles.readSecret(fileSetting, file));
    }
  }

  private static void addDefaults(ObjectNode root) {
    addMissing(
        root,
        Map.of(
            "data_directory", "data", WITNESS_DIRECTORY, "", "pid_file", "pid", "http", Map.of()));
    addMissing(
        root.path("http"), Map.of("host", NodeConfig.LOOPBACK_HOST, "port", DEFAULT_HTTP_PORT));
    addMissingMembers(
        root,
        MAPPER.valueToTree(
            Map.of(
                SECURITY,
                SecurityConfig.DEFAULT,
                ENCRYPTION,
                EncryptionConfig.DEFAULT,
                PEER_CLUSTER,
                PeerClusterConfig.DEFAULT)));
    JsonNode cluster = root.path("cluster");
    addMissing(cluster, Map.of("worker_count", DEFAULT_WORKER_COUNT, "listen", Map.of()));
    Map<String, Object> addressDefaults =
        Map.of("host", NodeConfig.LOOPBACK_HOST, "port", DEFAULT_CLUSTER_PORT);
    for (JsonNode member : cluster.path("nodes")) {
      addMissing(member, addressDefaults);
      addMissing(member, Map.of("zone", ""));
      if (member.has("id") && member.get("id").equals(root.path("node_id"))) {
        addMissing(
            cluster.path("listen"), Map.of("host", member.get("host"), "port", member.get("port")));
      }
    }
    addMissing(cluster.path("listen"), addressDefaults);
  }

  private static void addMissing(JsonNode section, Map<String, Object> defaults) {
    addMissingMembers(section, MAPPER.valueToTree(defaults));
  }

  private static void addMissingMembers(JsonNode section, JsonNode defaults) {
    if (section instanceof ObjectNode mapping) {
      defaults.forEachEntry(
          (name, value) -> {
            mapping.putIfAbsent(name, value);
            addMissingMembers(mapping.get(name), value);
          });
    }
  }

  private static String describeFailure(JsonNode root, JacksonException failure) {
    StringBuilder path = new StringBuilder();
    JsonNode value = root;
    for (JacksonException.Reference reference : failure.getPath()) {
      String name = reference.getPropertyName();
      if (name == null) {
        path.append('[').append(reference.getIndex()).append(']');
        value = value.path(reference.getIndex());
      } else {
        path.append(path.isEmpty() ? "" : ".").append(name);
        value = value.path(name);
      }
    }
    if (failure.getCause() instanceof ConfigException cause) {
      return path + (path.isEmpty() ? "" : ".") + cause.getMessage();
    }
    if (failure instanceof UnrecognizedPropertyException) {
      return path + " is not a known setting";
    }
    if (value.isMissingNode() || value.isNull()) {
      return path + " is required";
    }
    boolean isStringExpected =
        failure instanceof MismatchedInputException mismatch
            && String.class.equals(mismatch.getTargetType());
    return path
        + (isStringExpected ? " must be a quoted string" : " has a value of the wrong type");
  }
}
