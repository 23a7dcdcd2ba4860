package io.purgedb.index.view;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.purgedb.index.analysis.Analyzer;
import io.purgedb.index.analysis.IdAnalyzer;
import io.purgedb.index.analysis.JsonAnalyzer;
import io.purgedb.index.analysis.TermList;
import io.purgedb.model.Content;
import io.purgedb.model.Covers;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Leaf;
import io.purgedb.model.Partition;
import io.purgedb.script.Script;
import io.purgedb.script.ScriptQueue;
import io.purgedb.script.ScriptResult;
import io.purgedb.script.ScriptRunner;
import io.purgedb.selector.Collation;
import io.purgedb.selector.RevisionTrees;
import io.purgedb.storage.ShardStore;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import tools.jackson.core.JacksonException;

/**
 * Runs the map function of one copy's view. A document on which the function is aborted gets a term
 * that fails the queries, so the index still advances, and delays no erasure.
 */
public final class ViewAnalyzer implements Analyzer {
  /**
   * While this many documents of a partition, or of a global view, fail, no other of it is mapped.
   * Each failure may take seconds.
   */
  private static final int MAX_FAILURE_COUNT = 2;

  /** A batch ends with the document whose terms reach this total size. */
  private static final int MAX_BATCH_BYTES = 1 << 20;

  /** Counts the changes of the JavaScript runtime that give a map function other rows. */
  private static final long RUNTIME_REVISION = 2;

  private final ViewDefinition definition;
  private final Script script;
  private final boolean isPartitioned;
  private final ScriptQueue scripts;

  /** The {@link #getScope} of each document on which the function was aborted. */
  private final Map<DocumentKey, String> failedScopesByKey = new ConcurrentHashMap<>();

  public ViewAnalyzer(
      ViewDefinition definition,
      long databaseId,
      boolean isDatabasePartitioned,
      ScriptQueue scripts) {
    this.definition = definition;
    this.script = definition.createMapScript(databaseId);
    this.isPartitioned = isDatabasePartitioned && !definition.isGlobal();
    this.scripts = scripts;
  }

  ViewDefinition getDefinition() {
    return definition;
  }

  void resetFailureCount() {
    failedScopesByKey.clear();
  }

  @Override
  public void discardRemovedKeys(Predicate<DocumentKey> isRemoved) {
    failedScopesByKey.keySet().removeIf(isRemoved);
  }

  /** Replaces the body of each winner by its terms, each after its length (4). */
  @Override
  public boolean mapsDocuments() {
    return true;
  }

  @Override
  public CompletableFuture<List<Document>> mapDocuments(List<Document> documents) {
    return documents.isEmpty()
        ? completedFuture(documents)
        : scripts.offloadTask(script, runner -> mapBatch(runner, documents));
  }

  /** Ends with the first failure, which may have taken seconds. */
  private List<Document> mapBatch(ScriptRunner runner, List<Document> documents) {
    documents.forEach(document -> failedScopesByKey.remove(document.key()));
    Map<String, Long> failureCounts =
        failedScopesByKey.values().stream().collect(groupingBy(identity(), counting()));
    Predicate<Document> isSkipped =
        document -> failureCounts.getOrDefault(getScope(document), 0L) >= MAX_FAILURE_COUNT;
    List<byte[]> inputs =
        documents.stream()
            .filter(this::includesDocument)
            .filter(isSkipped.negate())
            .map(ViewAnalyzer::createInput)
            .toList();
    ArrayDeque<ScriptResult> results = new ArrayDeque<>();
    List<Document> mapped = new ArrayList<>(documents.size());
    int inputIndex = 0;
    long sizeBytes = 0;
    for (Document document : documents) {
      List<byte[]> terms = List.of();
      if (includesDocument(document) && isSkipped.test(document)) {
        terms = List.of(ViewTerms.createSkippedTerm(document.id()));
      } else if (includesDocument(document)) {
        if (results.isEmpty()) {
          results.addAll(runner.callPrefix(script, inputs.subList(inputIndex, inputs.size())));
        }
        inputIndex++;
        terms = createTerms(document, results.remove());
      }
      mapped.add(replaceBody(document, terms));
      sizeBytes += mapped.getLast().getContentSizeBytes();
      if (sizeBytes >= MAX_BATCH_BYTES || failedScopesByKey.containsKey(document.key())) {
        break;
      }
    }
    return mapped;
  }

  /** Returns the partition of {@code document}, or the empty string in a global view. */
  private String getScope(Document document) {
    byte[] id = document.id();
    return isPartitioned ? new String(id, 0, Partition.findNameLength(id) + 1, UTF_8) : "";
  }

  private boolean includesDocument(Document document) {
    Leaf winner = document.getWinner();
    return JsonAnalyzer.findQueriedWinner(document) != null
        || (definition.includesDesignDocuments()
            && !isPartitioned
            && Document.isDesignId(document.id())
            && winner != null
            && !winner.isDeleted());
  }

  private static byte[] createInput(Document document) {
    return Script.joinArguments(
        List.of(RevisionTrees.serializeLeaf(document, document.leaves().getFirst())));
  }

  private List<byte[]> createTerms(Document document, ScriptResult result) {
    byte[] id = document.id();
    if (result.status() != ScriptResult.Status.RETURNED) {
      failedScopesByKey.put(document.key(), getScope(document));
      return List.of(ViewTerms.createFailureTerm(id, new String(result.output(), UTF_8)));
    }
    try {
      return ViewTerms.createRowTerms(id, isPartitioned, result.output());
    } catch (JacksonException _) {
      return List.of(ViewTerms.createFailureTerm(id, "A key or value is nested too deeply."));
    }
  }

  private static Document replaceBody(Document document, List<byte[]> terms) {
    if (terms.isEmpty()) {
      return Document.createAbsent(document.key());
    }
    ByteBuffer body =
        ByteBuffer.allocate(terms.stream().mapToInt(term -> Integer.BYTES + term.length).sum());
    terms.forEach(term -> body.putInt(term.length).put(term));
    Leaf winner = document.leaves().getFirst();
    Leaf replaced =
        new Leaf(
            winner.revision(),
            winner.epoch(),
            winner.version(),
            winner.recentHashes(),
            winner.archive(),
            new Content(false, body.array(), new byte[0]));
    return new Document(document.key(), document.id(), List.of(replaced), Covers.NONE, 0, 0);
  }

  @Override
  public boolean analyze(Document document, TermList terms) {
    Leaf winner = document.getWinner();
    if (winner == null) {
      return false;
    }
    for (ByteBuffer body = ByteBuffer.wrap(winner.content().body()); body.hasRemaining(); ) {
      int length = body.getInt();
      terms.addTerm(body.array(), body.position(), length);
      body.position(body.position() + length);
    }
    return true;
  }

  @Override
  public boolean acceptsFlags(int flags) {
    return IdAnalyzer.INSTANCE.acceptsFlags(flags) && (flags & ShardStore.IS_LOCAL) == 0;
  }

  @Override
  public boolean dependsOnContent() {
    return true;
  }

  @Override
  public boolean isOrderedByTerm() {
    return true;
  }

  @Override
  public long getTermVersion() {
    return Collation.getSortKeyVersion() + (RUNTIME_REVISION << 56);
  }

  @Override
  public boolean isPlaceholderTerm(byte[] bytes, int offset) {
    return bytes[offset] != ViewTerms.ROW_NAMESPACE;
  }

  @Override
  public int getSuffixLength() {
    return 0;
  }
}
