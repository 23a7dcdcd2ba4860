package io.purgedb.replication.copy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.model.Chunks;
import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Encoding;
import io.purgedb.model.Mutation;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Chunks} of one copy. They are not replicated by themselves: a copy stores a leaf only
 * if it holds the leaf's chunks, so it may erase every chunk that none of its own leaves uses. It
 * does so in the commit that applies a purge of their owner, and otherwise after a delay.
 *
 * <p>A chunk's key holds only 76 bits of its owner's key. Owners that agree in those are
 * <em>colliding</em>: their chunks are erased in a later task, which has loaded all of them.
 *
 * <p>The durable fields are one attribute of the {@link ShardStore}: the integrity id for which no
 * leaf lacks a chunk, and the keys of the owners that may have unused chunks.
 */
public final class ChunkTable {
  /** How long unused chunks outlast the last upload to their owner. A later commit gets 503. */
  private static final long UNUSED_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final int MAX_PENDING_OWNER_COUNT = 1024;
  private static final String ATTRIBUTE = "chunks";
  private static final int CHUNK_FLAGS =
      ShardStore.HAS_LEAVES | ShardStore.IS_DELETED | ShardStore.IS_LOCAL;
  private static final byte[] NO_BYTES = {};

  /** The fetches in flight, by the key of their chunk. */
  final Map<DocumentKey, CompletableFuture<Boolean>> fetches = new HashMap<>();

  public final ChunkClaims claims = new ChunkClaims();

  public boolean isRepairRunning;

  private final ShardStore store;
  private final UnsyncedChanges unsyncedChanges;
  private final long loadNanos;

  /** Includes the chunks that damage has removed from the store. */
  private final Long2ObjectMap<LongSet> idsByHigh = new Long2ObjectOpenHashMap<>();

  /** For each key of {@link #idsByHigh}, the {@code low} of every owner that may use a chunk. */
  private final Long2ObjectMap<LongSet> ownerLowsByHigh = new Long2ObjectOpenHashMap<>();

  /** The colliding owners whose unused chunks are due for erasure. */
  private final SequencedSet<DocumentKey> deferredOwners = new LinkedHashSet<>();

  /** The time of each owner's last change, oldest first. */
  private final LinkedHashMap<DocumentKey, Long> pendingOwners = new LinkedHashMap<>();

  /** The pending owners that received a chunk after their last change. */
  private final Set<DocumentKey> uploadingOwners = new HashSet<>();

  /** The results of {@link #startAudit} until their {@link #finishAudit}. */
  private final Set<Map<DocumentKey, LongSet>> runningAudits =
      Collections.newSetFromMap(new IdentityHashMap<>(0));

  private long completeIntegrityId;
  private long auditCount;

  ChunkTable(ShardStore store, UnsyncedChanges unsyncedChanges, long nowNanos) {
    this.store = store;
    this.unsyncedChanges = unsyncedChanges;
    loadNanos = nowNanos;
    for (int ordinal = 0; ordinal < store.getOrdinalCount(); ordinal++) {
      if (isChunk(store, ordinal)) {
        addKey(store.getKey(ordinal));
      }
    }
    byte[] saved = store.getAttribute(ATTRIBUTE);
    if (saved != null) {
      ByteBuf buffer = Unpooled.wrappedBuffer(saved);
      completeIntegrityId = buffer.readLong();
      Encoding.readList(buffer, DocumentCodec::readKey)
          .forEach(owner -> pendingOwners.put(owner, nowNanos));
    } else if (store.getOrdinalCount() == 0) {
      markComplete(store.getIntegrityId());
    }
    for (int ordinal = 0; !idsByHigh.isEmpty() && ordinal < store.getOrdinalCount(); ordinal++) {
      if ((store.getFlags(ordinal) & ShardStore.HAS_LEAVES) != 0 && !isChunk(store, ordinal)) {
        addOwner(store.getKey(ordinal));
      }
    }
    pendingOwners.keySet().forEach(this::addOwner);
    pendingOwners.keySet().stream()
        .filter(owner -> !listCollidingOwners(owner).isEmpty())
        .forEach(deferredOwners::add);
    idsByHigh.forEach((high, ids) -> ids.forEach(id -> deferErasureIfOrphaned(high, id)));
  }

  /** Assigns a chunk without any owner to an absent key, whose chunks are then erased as unused. */
  private void deferErasureIfOrphaned(long high, long chunkId) {
    DocumentKey absentOwner = new DocumentKey(high, chunkId ^ 1);
    if (listCollidingOwners(absentOwner).isEmpty() && store.findOrdinal(absentOwner) < 0) {
      addOwner(absentOwner);
      deferredOwners.add(absentOwner);
    }
  }

  /** Returns whether {@code ordinal} holds a chunk. Memory only. */
  public static boolean isChunk(ShardStore store, int ordinal) {
    return store.getFlags(ordinal) == CHUNK_FLAGS
        && Chunks.isChunk(store.getKey(ordinal), store.getDigest(ordinal));
  }

  /** Returns whether a leaf of {@code document}, which may be a chunk itself, lacks a chunk. */
  public static boolean lacksChunk(ShardStore store, Document document) {
    return !document.isLocal()
        && Chunks.collectIds(document)
            .longStream()
            .anyMatch(id -> !hasChunk(store, document.key(), id));
  }

  /** Returns false only if the copy holds no chunk of {@code owner}. */
  public boolean mayHaveChunks(DocumentKey owner) {
    return idsByHigh.containsKey(owner.high());
  }

  public boolean hasChunk(DocumentKey owner, long chunkId) {
    return hasChunk(store, owner, chunkId);
  }

  private static boolean hasChunk(ShardStore store, DocumentKey owner, long chunkId) {
    int ordinal = store.findOrdinal(Chunks.getKey(owner, chunkId));
    return ordinal >= 0 && isChunk(store, ordinal);
  }

  /** Returns the chunks that this copy needs before it may add {@code content} to {@code owner}. */
  LongList findMissingIds(Document owner, Content content) {
    if (!content.hasAttachments()) {
      return LongList.of();
    }
    LongSet ids = Chunks.collectIds(content);
    ids.removeAll(Chunks.collectIds(owner));
    return findMissingIds(owner.key(), ids);
  }

  public LongList findMissingIds(Document owner, Mutation mutation) {
    return mutation instanceof Mutation.AddLeaf addLeaf
        ? findMissingIds(owner, addLeaf.content())
        : LongList.of();
  }

  public LongList findMissingIds(DocumentKey owner, LongSet ids) {
    return LongArrayList.toList(ids.longStream().filter(id -> !hasChunk(owner, id)));
  }

  void putChunk(DocumentKey owner, long chunkId, byte[] bytes, long claimId, long nowNanos) {
    boolean isNew = !hasChunk(owner, chunkId);
    claims.addClaim(owner, chunkId, claimId, isNew);
    if (isNew) {
      DocumentKey key = Chunks.getKey(owner, chunkId);
      unsyncedChanges.putDocument(
          Document.createAbsent(key), Chunks.createDocument(key, bytes), NO_BYTES);
      addKey(key);
    }
    addOwner(owner);
    markPending(owner, nowNanos);
    uploadingOwners.add(owner);
    for (Map<DocumentKey, LongSet> audit : runningAudits) {
      LongSet auditedIds = audit.get(owner);
      if (auditedIds != null) {
        auditedIds.remove(chunkId);
      }
    }
  }

  /** Precedes the replacement of an owner's state by {@code next}, in the same task. */
  void handleOwnerChange(Document next, boolean requiresErasure, LongSupplier clock) {
    if (idsByHigh.isEmpty() || !idsByHigh.containsKey(next.key().high())) {
      return;
    }
    addOwner(next.key());
    uploadingOwners.remove(next.key());
    if (!listCollidingOwners(next.key()).isEmpty()) {
      markPending(next.key(), clock.getAsLong());
      if (requiresErasure) {
        deferredOwners.add(next.key());
      }
    } else if (requiresErasure || findUnusedIds(next.key(), List.of(next)).length == 0) {
      eraseUnusedChunks(next.key(), List.of(next), _ -> true);
    } else {
      markPending(next.key(), clock.getAsLong());
    }
  }

  /** Returns an owner whose unused chunks are due for erasure, or null. */
  public @Nullable DocumentKey findExpiredOwner(long nowNanos) {
    if (!deferredOwners.isEmpty()) {
      return deferredOwners.getFirst();
    }
    Map.Entry<DocumentKey, Long> oldest = pendingOwners.firstEntry();
    if (oldest == null) {
      return null;
    }
    if (nowNanos - oldest.getValue() >= UNUSED_TIMEOUT_NANOS) {
      return oldest.getKey();
    }
    return pendingOwners.size() > MAX_PENDING_OWNER_COUNT
        ? pendingOwners.keySet().stream()
            .filter(owner -> !uploadingOwners.contains(owner))
            .findFirst()
            .orElse(oldest.getKey())
        : null;
  }

  public boolean hasDeferredErasure() {
    return !deferredOwners.isEmpty();
  }

  /**
   * Returns the time of the latest change of an owner in {@link #startAudit}, if this process made
   * one. Otherwise restarts could postpone an audit without limit.
   */
  public Optional<Long> findLastPendingNanos() {
    return Optional.ofNullable(pendingOwners.lastEntry())
        .map(Map.Entry::getValue)
        .filter(changeNanos -> changeNanos != loadNanos);
  }

  /** Returns a condition that holds until the next {@link #startAudit}. */
  BooleanSupplier createAuditFence() {
    long count = auditCount;
    return () -> auditCount == count;
  }

  /**
   * Returns the ids of all chunks of each owner that may have unused ones. It interrupts the
   * running fetches, whose leaves were tested only against earlier rules. A chunk that is stored
   * again has passed the current rules, and leaves the result.
   */
  public Map<DocumentKey, LongSet> startAudit() {
    auditCount++;
    Map<DocumentKey, LongSet> idsByOwner = new LinkedHashMap<>();
    pendingOwners
        .keySet()
        .forEach(
            owner -> idsByOwner.put(owner, new LongOpenHashSet(findUnusedIds(owner, List.of()))));
    runningAudits.add(idsByOwner);
    return idsByOwner;
  }

  public void finishAudit(Map<DocumentKey, LongSet> idsByOwner) {
    runningAudits.remove(idsByOwner);
  }

  /** Returns the other keys whose chunks look like those of {@code owner}. */
  public List<DocumentKey> listCollidingOwners(DocumentKey owner) {
    return ownerLowsByHigh
        .getOrDefault(owner.high(), LongSet.of())
        .longStream()
        .filter(low -> low != owner.low() && Chunks.hasOwner(low, owner))
        .mapToObj(low -> new DocumentKey(owner.high(), low))
        .toList();
  }

  /**
   * Erases the chunks of {@code owner} that {@code isSelected} accepts and {@code states} do not
   * use.
   *
   * @param states those of {@code owner} and its colliding owners at the end of this task
   */
  public void eraseUnusedChunks(
      DocumentKey owner, List<Document> states, LongPredicate isSelected) {
    states.forEach(
        state -> Chunks.collectIds(state).forEach(id -> claims.removeChunk(state.key(), id)));
    boolean hasUnusedChunk = false;
    for (long id : findUnusedIds(owner, states)) {
      if (isSelected.test(id)) {
        eraseChunk(owner, id);
      } else {
        hasUnusedChunk = true;
      }
    }
    if (!hasUnusedChunk) {
      deferredOwners.remove(owner);
      uploadingOwners.remove(owner);
      if (pendingOwners.remove(owner) != null) {
        saveState();
      }
    }
  }

  private void eraseChunk(DocumentKey owner, long id) {
    if (hasChunk(owner, id)) {
      DocumentKey key = Chunks.getKey(owner, id);
      Document chunk = Chunks.createDocument(key, NO_BYTES);
      // The hidden id keeps the purge record out of the feeds.
      unsyncedChanges.putDocument(chunk, Document.createAbsent(key), chunk.id());
    }
    claims.removeChunk(owner, id);
    LongSet ids = idsByHigh.get(owner.high());
    ids.remove(id);
    if (ids.isEmpty()) {
      idsByHigh.remove(owner.high());
      ownerLowsByHigh.remove(owner.high());
    }
  }

  /** Returns whether damage may have removed a chunk that a leaf uses. */
  public boolean needsRepair() {
    return completeIntegrityId != store.getIntegrityId();
  }

  public void markComplete(long integrityId) {
    completeIntegrityId = integrityId;
    saveState();
  }

  private long[] findUnusedIds(DocumentKey owner, List<Document> states) {
    LongSet usedIds = new LongOpenHashSet();
    states.forEach(state -> usedIds.addAll(Chunks.collectIds(state)));
    return idsByHigh
        .getOrDefault(owner.high(), LongSet.of())
        .longStream()
        .filter(id -> Chunks.hasOwner(id, owner) && !usedIds.contains(id))
        .toArray();
  }

  private void addKey(DocumentKey key) {
    idsByHigh.computeIfAbsent(key.high(), _ -> new LongOpenHashSet(2)).add(key.low());
  }

  private void addOwner(DocumentKey owner) {
    if (idsByHigh.containsKey(owner.high())) {
      ownerLowsByHigh.computeIfAbsent(owner.high(), _ -> new LongArraySet(1)).add(owner.low());
    }
  }

  private void markPending(DocumentKey owner, long nowNanos) {
    if (pendingOwners.putLast(owner, nowNanos) == null) {
      saveState();
    }
  }

  private void saveState() {
    ByteBuf buffer = Unpooled.buffer().writeLong(completeIntegrityId);
    Encoding.writeList(buffer, pendingOwners.keySet(), DocumentCodec::writeKey);
    store.setAttribute(ATTRIBUTE, ByteBufUtil.getBytes(buffer));
  }
}
