package io.purgedb.cluster;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.FeatureLevels;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The settings that an operator changes on a running cluster. Each is a cluster property, and none
 * affects an answer, so nodes may apply a change at different times.
 *
 * @param placementWidth the number of other nodes with which a node shares the shards of a new
 *     database. More spread the queries of a slow or failed node, and make it likelier that two
 *     failed nodes share a shard. See journal/placement-width.md.
 */
public record ClusterSettings(
    Steering steering,
    QueryRouting queryRouting,
    ReadMode readMode,
    ConnectionMode connectionMode,
    SearchBatching searchBatching,
    int placementWidth) {
  /** Whether a slow or restarted node reduces its weight and closes connections. */
  public enum Steering {
    ON,
    OFF
  }

  /** Which copy of a shard answers a query. */
  public enum QueryRouting {
    /** The nearest, unless it reports more load than the others. */
    LOAD,
    /** The nearest, unless it is late or has a backlog. */
    NEAREST
  }

  /** How a node without a copy reads a document. See journal/shorter-reads.md. */
  public enum ReadMode {
    /** It asks one copy, which asks a second. Messages within a replica set share packets. */
    FORWARD,
    /**
     * It asks two copies at once, which saves a round trip. It is off because it takes a quarter
     * more packets. Turn it on unless the packet rate lengthens the network's tail.
     */
    DIRECT
  }

  /** The request connections in a cluster of over four nodes. See journal/shorter-reads.md. */
  public enum ConnectionMode {
    /** One thread writes the messages of all workers, in rounds. */
    SHARED,
    /**
     * Each worker writes its own, which halves the median read on a fast network. It is off because
     * it takes two to four times the packets. Turn it on where those are cheap.
     */
    PER_WORKER
  }

  /**
   * Whether a worker starts overlapping global searches together. That saves up to a fifth of their
   * fixed cost, but delays each by up to 8 ms, which slows a few clients that wait for their
   * answers. So it is off; turn it on if hundreds of searches a second keep the nodes busy. See
   * journal/search-batches.md.
   */
  public enum SearchBatching {
    OFF,
    ON
  }

  /** {@code values} are enum constants or integers. */
  private record Setting<T>(String name, T defaultValue, List<T> values) {
    static <T extends Enum<T>> Setting<T> createForEnum(String name, T defaultValue) {
      return new Setting<>(
          name, defaultValue, List.of(defaultValue.getDeclaringClass().getEnumConstants()));
    }

    String getPropertyName() {
      return "setting/" + name;
    }

    T readValue(ClusterMetadata metadata) {
      String json = metadata.properties().get(getPropertyName());
      return json == null
          ? defaultValue
          : values.stream()
              .filter(value -> json.equals(formatJson(value)))
              .findFirst()
              .orElse(defaultValue);
    }
  }

  private static final Setting<Steering> STEERING = Setting.createForEnum("steering", Steering.ON);
  private static final Setting<QueryRouting> QUERY_ROUTING =
      Setting.createForEnum("query_routing", QueryRouting.LOAD);
  private static final Setting<ReadMode> READ_MODE =
      Setting.createForEnum("read_mode", ReadMode.FORWARD);
  private static final Setting<ConnectionMode> CONNECTION_MODE =
      Setting.createForEnum("connection_mode", ConnectionMode.SHARED);
  private static final Setting<SearchBatching> SEARCH_BATCHING =
      Setting.createForEnum("search_batching", SearchBatching.OFF);
  private static final Setting<Integer> PLACEMENT_WIDTH =
      new Setting<>("placement_width", Placement.MIN_WIDTH, List.of(Placement.MIN_WIDTH, 4, 8));
  private static final List<Setting<?>> SETTINGS =
      List.of(
          STEERING, QUERY_ROUTING, READ_MODE, CONNECTION_MODE, SEARCH_BATCHING, PLACEMENT_WIDTH);

  public static ClusterSettings read(ClusterMetadata metadata) {
    return new ClusterSettings(
        STEERING.readValue(metadata),
        QUERY_ROUTING.readValue(metadata),
        READ_MODE.readValue(metadata),
        CONNECTION_MODE.readValue(metadata),
        SEARCH_BATCHING.readValue(metadata),
        PLACEMENT_WIDTH.readValue(metadata));
  }

  /** Returns the value of each setting, a string or an integer, by its name. */
  public static Map<String, Object> listValues(ClusterMetadata metadata) {
    Map<String, Object> values = new LinkedHashMap<>();
    SETTINGS.forEach(
        setting -> values.put(setting.name(), convertValue(setting.readValue(metadata))));
    return values;
  }

  /** Returns the command that stores the value {@code json}, or throws status 400 or 409. */
  public static MetadataCommand createCommand(ClusterMetadata metadata, String name, String json) {
    Setting<?> setting =
        SETTINGS.stream()
            .filter(each -> each.name().equals(name))
            .findFirst()
            .orElseThrow(
                () -> createError("The setting", name, SETTINGS.stream().map(Setting::name)));
    List<String> values = setting.values().stream().map(ClusterSettings::formatJson).toList();
    if (!values.contains(json)) {
      throw createError("`" + name + "`", json, values.stream());
    }
    if (!metadata.hasFeatureLevel(FeatureLevels.LEVEL_7)) {
      throw DatabaseException.createConflict("Cluster settings need feature level 7.");
    }
    String propertyName = setting.getPropertyName();
    return new MetadataCommand.SetClusterProperty(
        propertyName, metadata.properties().get(propertyName), json);
  }

  private static DatabaseException createError(
      String subject, String actual, Stream<String> expected) {
    return DatabaseException.createBadRequest(
        "%s is %s, expected one of: %s."
            .formatted(subject, actual, String.join(", ", expected.toList())));
  }

  private static Object convertValue(Object value) {
    return value instanceof Enum<?> constant ? constant.name().toLowerCase(Locale.ROOT) : value;
  }

  private static String formatJson(Object value) {
    return value instanceof Enum<?> ? "\"" + convertValue(value) + "\"" : value.toString();
  }
}
