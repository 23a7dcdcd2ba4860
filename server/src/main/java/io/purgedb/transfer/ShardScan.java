package io.purgedb.transfer;

import io.purgedb.model.Chunks;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.shard.ShardPosition;
import io.purgedb.shard.StateScan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Passes every state of one shard that was saved before the scan, or a newer one, at least once.
 */
public final class ShardScan {
  /** After an {@link ApiException} with status 503 it gets the page's remaining states. */
  @FunctionalInterface
  public interface PageConsumer {
    void acceptPage(int shardIndex, List<Document> documents)
        throws IOException, InterruptedException;
  }

  /** A shard starts again on another copy after this many failures of one page. */
  private static final int MAX_CURSOR_FAILURE_COUNT = 3;

  private final StateSource source;
  private final int shard;
  private final StateScan.Scope scope;
  private final PageConsumer consumer;
  private final ShardPosition since;
  private StateScan.Cursor cursor;
  private int failureCount;

  /**
   * The states with chunks that the consumer has accepted since the last complete page. A repeated
   * page may have a later head, so it must pass a newer state of the same key.
   */
  private final Map<DocumentKey, Document> acceptedStates = new HashMap<>();

  /** The scan may omit the states that have not changed after {@code since}. */
  public ShardScan(
      StateSource source,
      int shard,
      StateScan.Scope scope,
      ShardPosition since,
      PageConsumer consumer) {
    this.source = source;
    this.shard = shard;
    this.since = since;
    cursor = StateScan.Cursor.createStart(since.getPreferredCopy());
    this.scope = scope;
    this.consumer = consumer;
  }

  /** Returns the {@code since} of the next scan. */
  public ShardPosition readPages() throws IOException, InterruptedException {
    while (!cursor.isFinished()) {
      cursor = source.callWithRetries(this::readPage);
    }
    return cursor.head();
  }

  private StateScan.Cursor readPage() throws IOException, InterruptedException {
    if (failureCount++ >= MAX_CURSOR_FAILURE_COUNT) {
      cursor = StateScan.Cursor.START;
    }
    StateScan.Page page = source.readPage(shard, new StateScan.Request(scope, cursor, since));
    failureCount = 0;
    int previousCount = acceptedStates.size();
    try {
      consumeDocuments(page.documents());
    } catch (ApiException error) {
      if (error.getStatus() != 503 || acceptedStates.size() == previousCount) {
        throw error;
      }
      // An attempt that made progress restarts the retry timeout.
      return cursor;
    }
    acceptedStates.clear();
    return page.cursor();
  }

  private void consumeDocuments(List<Document> documents) throws IOException, InterruptedException {
    List<Document> withoutChunks = new ArrayList<>();
    for (Document document : documents) {
      if (scope == StateScan.Scope.RULES || Chunks.collectIds(document).isEmpty()) {
        withoutChunks.add(document);
      } else if (!document.equals(acceptedStates.get(document.key()))) {
        consumer.acceptPage(shard, List.of(document));
        acceptedStates.put(document.key(), document);
      }
    }
    if (!withoutChunks.isEmpty()) {
      consumer.acceptPage(shard, withoutChunks);
    }
  }
}
