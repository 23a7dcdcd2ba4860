package io.purgedb.shard;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Archive;
import io.purgedb.model.Content;
import io.purgedb.model.Covers;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Leaf;
import io.purgedb.runtime.Futures;
import io.purgedb.storage.ShardStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** Loads documents in order, several at a time, in bounded memory. */
public final class DocumentLoader {
  /** A document and the local copy that holds it. */
  record Target(ShardStore copy, DocumentKey key) {}

  /** A response exceeds this by one document at most. */
  static final int MAX_RESPONSE_BYTES = 1 << 20;

  private static final int FIRST_GROUP_SIZE = 8;
  private static final int MAX_GROUP_SIZE = 64;
  private static final long[] NO_HASHES = {};
  private static final Content EMPTY_CONTENT =
      new Content(false, Content.TOMBSTONE.body(), Content.TOMBSTONE.attachments());

  private final List<Target> targets;
  private final Predicate<Document> visitor;
  private final boolean needsFullHistory;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private int visitedCount;
  private long visitedBytes;

  private DocumentLoader(
      List<Target> targets, Predicate<Document> visitor, boolean needsFullHistory) {
    this.needsFullHistory = needsFullHistory;
    this.targets = targets;
    this.visitor = visitor;
  }

  /** Passes the document of each target to {@code visitor}, until that returns false. */
  static CompletableFuture<Void> visitDocuments(List<Target> targets, Predicate<Document> visitor) {
    return new DocumentLoader(targets, visitor, false).startLoading();
  }

  /** As {@link #visitDocuments}, with the full history of each document. */
  static CompletableFuture<Void> visitHistories(List<Target> targets, Predicate<Document> visitor) {
    return new DocumentLoader(targets, visitor, true).startLoading();
  }

  private CompletableFuture<Void> startLoading() {
    loadGroups();
    return completion;
  }

  /**
   * Returns the documents of the prefix of {@code targets} that fits in a response, at least the
   * first, in the form of {@link #project}.
   */
  static CompletableFuture<List<Document>> loadPrefix(
      List<Target> targets, boolean includesBodies) {
    return mapPrefix(targets, document -> project(document, includesBodies));
  }

  /** As {@link #loadPrefix}, but returns the result of {@code mapper} for each whole document. */
  static <T> CompletableFuture<List<T>> mapPrefix(
      List<Target> targets, Function<Document, T> mapper) {
    List<T> results = new ArrayList<>();
    long[] sizeBytes = {0};
    return visitDocuments(
            targets,
            document -> {
              results.add(mapper.apply(document));
              sizeBytes[0] += document.getContentSizeBytes();
              return sizeBytes[0] < MAX_RESPONSE_BYTES;
            })
        .thenApply(_ -> results);
  }

  /** Returns what a row shows: the id and the leaves, without history or covers. */
  static Document project(Document document, boolean includesBody) {
    List<Leaf> leaves = new ArrayList<>(document.leaves().size());
    for (Leaf leaf : document.leaves()) {
      Content content =
          includesBody && leaves.isEmpty()
              ? leaf.content()
              : leaf.isDeleted() ? Content.TOMBSTONE : EMPTY_CONTENT;
      leaves.add(new Leaf(leaf.revision(), 0, 0, NO_HASHES, Archive.EMPTY, content));
    }
    return new Document(document.key(), document.id(), leaves, Covers.NONE, 0, 0);
  }

  /** Returns whether {@code document} counts as existing: it is not local, deleted or purged. */
  static boolean isLive(Document document) {
    return hasLiveWinner(document) && !document.isLocal();
  }

  public static boolean hasLiveWinner(Document document) {
    Leaf winner = document.getWinner();
    return winner != null && !winner.isDeleted();
  }

  static void writeDocument(ByteBuf buffer, Document document) {
    DocumentCodec.writeKey(buffer, document.key());
    DocumentCodec.writeDocument(buffer, document);
  }

  static Document readDocument(ByteBuf buffer) {
    return DocumentCodec.readDocument(buffer, DocumentCodec.readKey(buffer));
  }

  /** Iterates while the records are cached, because a recursion could overflow the stack. */
  private void loadGroups() {
    while (!completion.isDone()) {
      CompletableFuture<Void> group = loadGroup().thenAccept(this::visitGroup);
      if (!group.isDone() || group.isCompletedExceptionally()) {
        group
            .thenRun(this::loadGroups)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    completion.completeExceptionally(failure);
                  }
                });
        return;
      }
    }
  }

  private CompletableFuture<List<Document>> loadGroup() {
    long fittingCount = (long) MAX_RESPONSE_BYTES * visitedCount / (visitedBytes + 1);
    int groupSize =
        visitedCount == 0 ? FIRST_GROUP_SIZE : Math.clamp(fittingCount, 1, MAX_GROUP_SIZE);
    List<CompletableFuture<Document>> loads = new ArrayList<>(groupSize);
    int end = Math.min(targets.size(), visitedCount + groupSize);
    for (Target target : targets.subList(visitedCount, end)) {
      loads.add(target.copy().load(target.key(), needsFullHistory));
    }
    return Futures.collectAll(loads);
  }

  private void visitGroup(List<Document> documents) {
    boolean continues = true;
    for (int index = 0; continues && index < documents.size(); index++) {
      visitedCount++;
      visitedBytes += documents.get(index).getContentSizeBytes();
      continues = visitor.test(documents.get(index));
    }
    if (!continues || visitedCount == targets.size()) {
      completion.complete(null);
    }
  }
}
