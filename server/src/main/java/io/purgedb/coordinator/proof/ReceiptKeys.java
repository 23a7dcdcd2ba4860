package io.purgedb.coordinator.proof;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.admin.AdminJson;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.MetadataCommand.SetClusterProperty;
import io.purgedb.cluster.MetadataService;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.FeatureLevels;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The key that signs receipts, and the public keys that did so earlier. From feature level 7 they
 * are a property of the cluster metadata. Below it, the key is derived from the cluster secret.
 * Thread-safe.
 */
public final class ReceiptKeys {
  /** {@code retiredAt} is in ISO 8601. */
  public record FormerKey(String keyId, String publicKey, String retiredAt) {}

  /** {@code formerKeys} start with the latest. */
  public record KeySet(ReceiptSigner signer, List<FormerKey> formerKeys) {}

  /** The JSON of the property. */
  @SuppressWarnings("ArrayRecordComponent")
  record StoredKeys(byte[] privateKey, List<FormerKey> formerKeys) {}

  private record ParsedKeys(@Nullable String json, KeySet keys) {}

  private static final String PROPERTY = "receipt_keys";
  private static final int MAX_FORMER_KEY_COUNT = 256;

  private final MetadataService metadata;
  private final byte[] derivedKey;
  private final RandomGenerator secureRandom;
  private final InstantSource clock;
  private final AtomicBoolean isCreatingKey = new AtomicBoolean();
  private volatile @Nullable ParsedKeys lastParsed;

  private ReceiptKeys(
      MetadataService metadata,
      String clusterSecret,
      RandomGenerator secureRandom,
      InstantSource clock) {
    this.metadata = metadata;
    this.derivedKey = ReceiptSigner.derivePrivateKey(clusterSecret);
    this.secureRandom = secureRandom;
    this.clock = clock;
  }

  /** Also stores the first key as soon as the cluster has feature level 7. */
  public static ReceiptKeys start(
      MetadataService metadata,
      String clusterSecret,
      RandomGenerator secureRandom,
      InstantSource clock) {
    ReceiptKeys keys = new ReceiptKeys(metadata, clusterSecret, secureRandom, clock);
    metadata.addListener(
        state -> {
          if (lacksKey(state) && keys.isCreatingKey.compareAndSet(false, true)) {
            // After a failure, the next change of the metadata or the next read repeats it.
            keys.createKeyIfAbsent(state).whenComplete((_, _) -> keys.isCreatingKey.set(false));
          }
        });
    return keys;
  }

  /** Needs the metadata group only until this node knows the first key. */
  public CompletableFuture<KeySet> readKeys() {
    ClusterMetadata cached = metadata.getCurrent();
    return (cached.version() == 0 ? metadata.readLatest() : completedFuture(cached))
        .thenCompose(this::createKeyIfAbsent)
        .thenApply(this::parseKeys);
  }

  /** Makes a random key the current one. Fails with status 409 below feature level 7. */
  public CompletableFuture<KeySet> rotateKey() {
    return updateKeys(
        stored -> {
          if (stored.formerKeys().size() >= MAX_FORMER_KEY_COUNT) {
            throw DatabaseException.createConflict(
                "The cluster lists " + MAX_FORMER_KEY_COUNT + " former keys. Delete one first.");
          }
          String publicKey = new ReceiptSigner(stored.privateKey()).formatPublicKey();
          String retiredAt = clock.instant().truncatedTo(ChronoUnit.SECONDS).toString();
          List<FormerKey> formerKeys = new ArrayList<>(stored.formerKeys());
          formerKeys.addFirst(
              new FormerKey(ReceiptSigner.computeKeyId(publicKey), publicKey, retiredAt));
          return new StoredKeys(generateKey(), formerKeys);
        });
  }

  /** Removes the former key {@code keyId}. Fails with status 404 if there is none. */
  public CompletableFuture<KeySet> revokeKey(String keyId) {
    return updateKeys(
        stored -> {
          List<FormerKey> formerKeys = new ArrayList<>(stored.formerKeys());
          if (!formerKeys.removeIf(key -> key.keyId().equals(keyId))) {
            throw DatabaseException.createNotFound(
                "No former key has this id. To revoke the current key, rotate it first.");
          }
          return new StoredKeys(stored.privateKey(), formerKeys);
        });
  }

  private CompletableFuture<KeySet> updateKeys(UnaryOperator<StoredKeys> change) {
    return metadata
        .readLatest()
        .thenCompose(this::createKeyIfAbsent)
        .thenCompose(
            state -> {
              String json = state.properties().get(PROPERTY);
              if (json == null) {
                throw DatabaseException.createConflict(
                    "Receipt keys need feature level 7. Upgrade all nodes, and raise the level.");
              }
              return storeKeys(
                  json, change.apply(AdminJson.MAPPER.readValue(json, StoredKeys.class)));
            })
        .thenApply(this::parseKeys);
  }

  private static boolean lacksKey(ClusterMetadata state) {
    return state.hasFeatureLevel(FeatureLevels.LEVEL_7)
        && !state.properties().containsKey(PROPERTY);
  }

  /** A cluster that may have receipts continues with the derived key, which may be published. */
  private CompletableFuture<ClusterMetadata> createKeyIfAbsent(ClusterMetadata state) {
    if (!lacksKey(state)) {
      return completedFuture(state);
    }
    byte[] privateKey = state.databases().isEmpty() ? generateKey() : derivedKey;
    return storeKeys(null, new StoredKeys(privateKey, List.of()))
        .exceptionallyCompose(
            failure -> {
              DatabaseException.requireStatus(failure, 409);
              return metadata.readLatest();
            });
  }

  private CompletableFuture<ClusterMetadata> storeKeys(
      @Nullable String expectedJson, StoredKeys keys) {
    return metadata.submit(
        new SetClusterProperty(PROPERTY, expectedJson, AdminJson.MAPPER.writeValueAsString(keys)));
  }

  private byte[] generateKey() {
    byte[] privateKey = new byte[derivedKey.length];
    secureRandom.nextBytes(privateKey);
    return privateKey;
  }

  private KeySet parseKeys(ClusterMetadata state) {
    String json = state.properties().get(PROPERTY);
    ParsedKeys parsed = lastParsed;
    if (parsed == null || !Objects.equals(parsed.json(), json)) {
      StoredKeys stored =
          json == null
              ? new StoredKeys(derivedKey, List.of())
              : AdminJson.MAPPER.readValue(json, StoredKeys.class);
      parsed =
          new ParsedKeys(
              json, new KeySet(new ReceiptSigner(stored.privateKey()), stored.formerKeys()));
      lastParsed = parsed;
    }
    return parsed.keys();
  }
}
