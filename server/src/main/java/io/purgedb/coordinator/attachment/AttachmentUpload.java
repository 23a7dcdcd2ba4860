package io.purgedb.coordinator.attachment;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.ChunkService;
import io.purgedb.coordinator.document.DeferredChunks;
import io.purgedb.model.Attachment;
import io.purgedb.model.Chunks;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.replication.chunk.ChunkPermit;
import io.purgedb.runtime.Futures;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Stores the bytes of one attachment, with a bounded number of chunks in flight. */
public final class AttachmentUpload {
  private final ChunkService chunks;
  private final AttachmentService.Sizes sizes;
  private final DatabaseInfo database;
  private final Document owner;
  private final DeferredChunks deferred;
  private final Attachment declared;
  private final MessageDigest md5 = createMd5();
  private final LongList chunkIds = new LongArrayList();
  private final LongList checksums = new LongArrayList();
  private final Queue<CompletableFuture<Void>> pendingStores = new ArrayDeque<>();
  private byte[] inlineBytes = {};
  private long length;

  AttachmentUpload(
      ChunkService chunks,
      AttachmentService.Sizes sizes,
      DatabaseInfo database,
      Document owner,
      DeferredChunks deferred,
      Attachment declared) {
    this.chunks = chunks;
    this.sizes = sizes;
    this.database = database;
    this.owner = owner.toRegistryEntry();
    this.deferred = deferred;
    this.declared = declared;
  }

  /**
   * Takes ownership of {@code bytes}, which are a whole chunk unless they are the last ones, and
   * are not empty. The next call must wait for the result.
   */
  public CompletableFuture<Void> appendChunk(byte[] bytes) {
    length += bytes.length;
    if (length > Attachment.MAX_LENGTH) {
      throw new DatabaseException(
          413,
          "attachment_too_large",
          "The attachment exceeds the limit of " + Attachment.MAX_LENGTH + " bytes.");
    }
    md5.update(bytes);
    if (length <= sizes.maxInlineBytes()) {
      inlineBytes = bytes;
      return completedFuture(null);
    }
    Chunks.Hash hash = Chunks.computeHash(owner.key(), bytes);
    chunkIds.add(hash.id());
    checksums.add(hash.checksumHigh());
    checksums.add(hash.checksumLow());
    deferred.setReleaseAction(
        () -> chunks.releaseChunks(database, owner.key(), deferred.getClaim()));
    if (deferred.tryDeferChunk(bytes)) {
      return deferred.deferUntestedChunks(this::readChunk);
    }
    pendingStores.add(
        chunks
            .storeChunk(
                database, owner, hash.id(), bytes, ChunkPermit.createUntested(deferred.getClaim()))
            .thenAccept(
                isStored -> {
                  if (isStored) {
                    deferred.addUntestedChunk(hash);
                  } else {
                    deferred.addRefusedChunk(owner, bytes);
                  }
                }));
    return pendingStores.size() < AttachmentService.WINDOW_CHUNK_COUNT
        ? completedFuture(null)
        : pendingStores.remove();
  }

  private CompletableFuture<byte[]> readChunk(Chunks.Hash hash) {
    return chunks.readChunk(
        database,
        owner.key(),
        hash.id(),
        bytes -> Chunks.computeHash(owner.key(), bytes).equals(hash));
  }

  /** Returns the attachment for the edit that must follow. It keeps a declared digest. */
  public CompletableFuture<Attachment> finishUpload() {
    Attachment stored =
        describeBytes(
            declared,
            md5.digest(),
            length,
            chunkIds.isEmpty()
                ? new Attachment.Inline(inlineBytes)
                : new Attachment.Chunked(
                    sizes.chunkSizeBytes(), chunkIds.toLongArray(), checksums.toLongArray()));
    return Futures.collectAll(List.copyOf(pendingStores)).thenApply(_ -> stored);
  }

  /**
   * Returns {@code declared} with the length and digest that an upload of {@code bytes} gives it.
   */
  public static Attachment measureInlineData(Attachment declared, byte[] bytes) {
    return describeBytes(declared, createMd5().digest(bytes), bytes.length, declared.location());
  }

  private static Attachment describeBytes(
      Attachment declared, byte[] md5, long length, Attachment.Location location) {
    String digest = "md5-" + Base64.getEncoder().encodeToString(md5);
    boolean hasForeignDigest = !declared.digest().isEmpty() && !declared.digest().equals(digest);
    return new Attachment(
        declared.name(),
        declared.contentType(),
        declared.revisionPosition(),
        hasForeignDigest ? declared.digest() : digest,
        hasForeignDigest,
        length,
        location);
  }

  public static MessageDigest createMd5() {
    try {
      return MessageDigest.getInstance("MD5");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("the JDK lacks MD5", exception);
    }
  }
}
