package io.purgedb.cluster;

import io.purgedb.model.Encoding;
import io.purgedb.transport.Codec;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * A metadata state without the databases that its receiver is expected to have.
 *
 * @param header the state without any database, or else the whole state
 * @param digest the {@link DatabaseTable#getDigest} of the state
 */
record MetadataDelta(
    ClusterMetadata header,
    List<DatabaseInfo> changedDatabases,
    List<String> removedNames,
    long digest) {
  static final Codec<MetadataDelta> CODEC =
      new Codec<>(
          (buffer, delta) -> {
            MetadataCodec.writeState(buffer, delta.header);
            Encoding.writeList(buffer, delta.changedDatabases, MetadataCodec::writeDatabase);
            Encoding.writeList(buffer, delta.removedNames, Encoding::writeString);
            buffer.writeLong(delta.digest);
          },
          buffer ->
              new MetadataDelta(
                  MetadataCodec.readState(buffer),
                  Encoding.readList(buffer, _ -> MetadataCodec.readDatabase(buffer, false)),
                  Encoding.readList(buffer, Encoding::readString),
                  buffer.readLong()));

  /** Returns a delta that applies to any base. Its header has all databases. */
  static MetadataDelta createWhole(ClusterMetadata state) {
    return new MetadataDelta(state, List.of(), List.of(), state.databases().getDigest());
  }

  static MetadataDelta createForNames(ClusterMetadata state, Collection<String> changedNames) {
    DatabaseTable databases = state.databases();
    return new MetadataDelta(
        state.withDatabases(Map.of()),
        changedNames.stream().map(databases::get).filter(Objects::nonNull).toList(),
        changedNames.stream().filter(name -> !databases.containsKey(name)).toList(),
        databases.getDigest());
  }

  /** Returns the state, or empty if {@code base} lacks a database that this delta omits. */
  Optional<ClusterMetadata> applyTo(ClusterMetadata base) {
    if (header.databases().getDigest() == digest) {
      return Optional.of(header);
    }
    DatabaseTable databases = base.databases();
    for (String name : removedNames) {
      databases = databases.withoutName(name);
    }
    for (DatabaseInfo database : changedDatabases) {
      databases = databases.withDatabase(database);
    }
    return Optional.of(databases)
        .filter(table -> table.getDigest() == digest)
        .map(header::withDatabases);
  }
}
