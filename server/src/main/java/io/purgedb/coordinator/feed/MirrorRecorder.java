package io.purgedb.coordinator.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.ConsumerMirrors;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.model.FeatureLevels;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Writes the {@link ConsumerMirrors} of {@code database}. Does nothing below feature level 7. */
record MirrorRecorder(MetadataService metadata, DatabaseInfo database) {
  /** Leaves the record of an earlier registration, whose documents the consumer may still hold. */
  CompletableFuture<?> recordMirror(Registration registration) {
    return findToken(registration.name()) == null
        ? markConsistent(registration)
        : completedFuture(null);
  }

  CompletableFuture<?> markConsistent(Registration registration) {
    return isConsistent(registration)
        ? completedFuture(null)
        : setToken(registration.name(), Long.toString(registration.token()));
  }

  boolean isConsistent(Registration registration) {
    return Long.toString(registration.token()).equals(findToken(registration.name()));
  }

  CompletableFuture<?> removeMirror(String name) {
    return setToken(name, null);
  }

  boolean hasMirror(String name) {
    return findToken(name) != null;
  }

  private @Nullable String findToken(String name) {
    return metadata
        .getCurrent()
        .getCurrentState(database)
        .properties()
        .get(ConsumerMirrors.formatPropertyName(name));
  }

  private CompletableFuture<?> setToken(String name, @Nullable String token) {
    return metadata.getCurrent().hasFeatureLevel(FeatureLevels.LEVEL_7)
        ? metadata.submit(
            new MetadataCommand.SetDatabaseProperty(
                database.id(), ConsumerMirrors.formatPropertyName(name), token))
        : completedFuture(null);
  }
}
