package io.purgedb.admin;

import io.purgedb.model.Encoding;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.json.JsonMapper;

/** The JSON form of this package's records, between nodes and in the HTTP API. */
public final class AdminJson {
  /** Writes names in snake case and constants in lower case. */
  public static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .build();

  private record Sample(List<Long> values, Map<String, TimeUnit> unitsByName) {}

  static {
    // The first conversion loads hundreds of classes, which must precede the node's first request.
    MAPPER.readValue(
        MAPPER.writeValueAsBytes(new Sample(List.of(0L), Map.of("", TimeUnit.DAYS))), Sample.class);
  }

  private AdminJson() {}

  /** Returns the JSON string of {@code constant}, without quotes. */
  public static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  public static <Q, R> Method<Q, R> createMethod(
      MethodId id, Class<Q> requestType, Class<R> responseType) {
    return new Method<>(id, createCodec(requestType), createCodec(responseType));
  }

  /** Builds the converters of {@code type}, whose first use would otherwise stall a loop. */
  public static void prepareType(Class<?> type) {
    MAPPER.writerFor(type);
    MAPPER.readerFor(type);
  }

  public static <T> Codec<T> createCodec(Class<T> type) {
    prepareType(type);
    return new Codec<>(
        (buffer, value) -> Encoding.writeBytes(buffer, MAPPER.writeValueAsBytes(value)),
        buffer -> MAPPER.readValue(Encoding.readBytes(buffer), type));
  }
}
