package io.purgedb.cluster;

import static java.util.Objects.requireNonNull;

import io.purgedb.rule.HoldSet;
import io.purgedb.rule.LegalHold;
import java.util.AbstractMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The properties of a database that has or had a legal hold. All threads that use one state of them
 * share one parsed {@link HoldSet}.
 */
final class HoldProperties extends AbstractMap<String, String> {
  private final byte[] hashKey;
  private final Map<String, String> properties;
  private volatile @Nullable HoldSet holds;

  private HoldProperties(byte[] hashKey, Map<String, String> properties) {
    this.hashKey = hashKey;
    this.properties = properties;
  }

  /** Returns a map that equals {@code properties}, which must be immutable. */
  static Map<String, String> wrapProperties(byte[] hashKey, Map<String, String> properties) {
    return properties instanceof HoldProperties
            || !properties.containsKey(LegalHoldRules.VERSION_PROPERTY)
        ? properties
        : new HoldProperties(hashKey, properties);
  }

  HoldSet getHolds() {
    HoldSet parsed = holds;
    if (parsed == null) {
      parsed =
          new HoldSet(
              hashKey,
              Long.parseLong(requireNonNull(get(LegalHoldRules.VERSION_PROPERTY))),
              LegalHoldRules.selectHolds(properties).values().stream()
                  .map(LegalHold::parseJson)
                  .toList());
      holds = parsed;
    }
    return parsed;
  }

  @Override
  public @Nullable String get(Object name) {
    return properties.get(name);
  }

  @Override
  public boolean containsKey(Object name) {
    return properties.containsKey(name);
  }

  @Override
  public Set<Map.Entry<String, String>> entrySet() {
    return properties.entrySet();
  }
}
