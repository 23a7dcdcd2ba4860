package io.purgedb.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.index.analysis.Query;
import io.purgedb.index.feed.IndexStatus;
import io.purgedb.index.postings.ByteBuilder;
import io.purgedb.index.search.FacetCounts;
import io.purgedb.index.search.IdRange;
import io.purgedb.index.search.SearchRequest;
import io.purgedb.index.search.SortOrder;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.model.Content;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.model.ShardId;
import io.purgedb.runtime.linux.EpollEventLoop;
import io.purgedb.runtime.linux.LinuxFileSystem;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.Store;
import io.purgedb.storage.StoreConfig;
import io.purgedb.storage.segment.SegmentStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Measures one worker's indexes on a real store and disk. Arguments: directory, document count, and
 * phases from {@code insert update build attach query scan compact status}. {@code build} and
 * {@code attach} create or reopen the indexes; an {@code update} before them measures the store
 * alone. It exits without closing anything, as a killed process does.
 */
public final class IndexBenchmark {
  private static final int SHARD_COUNT = 32;
  private static final int WORD_COUNT = 100_000;
  private static final int WORDS_PER_DOCUMENT = 155;
  private static final int WRITES_PER_TASK = 64;
  private static final int UPDATE_COUNT = 600_000;
  private static final int QUERY_COUNT = 2000;

  private final EpollEventLoop loop = new EpollEventLoop("worker", IndexBenchmark::halt);
  private final SplittableRandom random = new SplittableRandom();
  private final List<ShardStore> copies = new ArrayList<>();
  private final int[] wordOffsets = new int[4_000_000];
  private final byte[] corpus = generateCorpus();
  private final int documentCount;
  private final Store store;
  private final IndexManager manager;
  private boolean isAttached;

  private IndexBenchmark(Path directory, int documentCount) throws IOException {
    this.documentCount = documentCount;
    LinuxFileSystem fileSystem =
        new LinuxFileSystem(directory, Files.createDirectories(directory.resolve("markers")));
    store = SegmentStore.open(loop, fileSystem, directory.resolve("store"), StoreConfig.DEFAULT);
    IndexConfig config = IndexConfig.DEFAULT.withErasureDeadlineNanos(Long.MAX_VALUE / 4);
    manager = new IndexManager(loop, fileSystem, directory.resolve("indexes"), config);
    runOnLoop(
        () -> {
          for (int index = 0; index < SHARD_COUNT; index++) {
            ShardId shard = new ShardId(1, index);
            ShardStore copy = store.findShard(shard);
            copies.add(copy != null ? copy : store.createShard(shard));
          }
          return store.awaitSync();
        });
  }

  public static void main(String[] arguments) throws IOException {
    IndexBenchmark benchmark =
        new IndexBenchmark(Path.of(arguments[0]), Integer.parseInt(arguments[1]));
    Arrays.stream(arguments).skip(2).forEach(benchmark::runPhase);
    System.exit(0);
  }

  private static void halt(Throwable cause) {
    cause.printStackTrace();
    Runtime.getRuntime().halt(1);
  }

  private void runPhase(String phase) {
    switch (phase) {
      case "insert" -> measure(phase, documentCount, () -> write(documentCount, number -> number));
      case "update" ->
          measure(phase, UPDATE_COUNT, () -> write(UPDATE_COUNT, _ -> drawRank(documentCount)));
      case "build", "attach" -> measure(phase, documentCount, this::attachIndexes);
      case "query" -> {
        measureQueries("unique term", () -> "key" + random.nextInt(documentCount));
        measureQueries("rank 50000-100000", () -> getWord(random.nextInt(50_000, 100_000)));
        measureQueries("rank 1000-2000", () -> getWord(random.nextInt(1000, 2000)));
        measureQueries("rank 0-10", () -> getWord(random.nextInt(10)));
        measureQueries(
            "phrase of ranks 0-10",
            () -> getWord(random.nextInt(10)) + "-" + getWord(random.nextInt(10)));
      }
      case "scan" -> measure(phase, 2000 * SHARD_COUNT, () -> repeat(2000, _ -> scanRandomRange()));
      case "compact" -> measure(phase, documentCount, this::purgeAndCompact);
      case "status" -> runOnLoop(this::printStatus);
      default -> throw new IllegalArgumentException("unknown phase " + phase);
    }
  }

  private void measure(String name, int count, Supplier<CompletableFuture<Void>> task) {
    long startNanos = System.nanoTime();
    long startCpuNanos = getCpuNanos();
    runOnLoop(task);
    System.out.printf(
        "%s: %.2f s, %.2f us of CPU each%n",
        name,
        (System.nanoTime() - startNanos) / 1e9,
        (getCpuNanos() - startCpuNanos) / 1e3 / count);
  }

  private void measureQueries(String name, Supplier<String> texts) {
    measure(name, QUERY_COUNT, () -> repeat(QUERY_COUNT, _ -> searchAll(Query.parse(texts.get()))));
  }

  private CompletableFuture<Void> searchAll(Query query) {
    SearchRequest request =
        new SearchRequest(
            IndexFixture.TEXT_INDEX,
            query,
            null,
            SortOrder.RELEVANCE,
            null,
            10,
            null,
            FacetCounts.Request.NONE,
            12);
    return manager.getQueries().search(copies, request).thenRun(() -> {});
  }

  private CompletableFuture<Void> scanRandomRange() {
    IdRange range = IdRange.ALL.resumeAfter(toId(random.nextInt(documentCount)));
    return runOnCopies(copy -> manager.getQueries().scanIds(copy, range, 10));
  }

  private CompletableFuture<Void> attachIndexes() {
    Map<ShardStore, List<IndexDefinition>> definitions = new LinkedHashMap<>();
    copies.forEach(copy -> definitions.put(copy, List.of(IndexFixture.DEFINITION)));
    manager.setCopies(definitions, _ -> true);
    isAttached = true;
    return awaitIndexes();
  }

  private CompletableFuture<Void> awaitIndexes() {
    return runOnCopies(copy -> manager.getQueries().awaitCurrent(copy, IndexFixture.TEXT_INDEX))
        .thenCompose(
            _ ->
                runOnCopies(copy -> manager.getQueries().awaitCurrent(copy, IndexManager.ID_INDEX)))
        .exceptionallyCompose(_ -> loop.delay(50_000_000).thenCompose(_ -> awaitIndexes()));
  }

  /** After every task the text indexes catch up, as they do under frequent queries. */
  private CompletableFuture<Void> write(int count, IntFunction<Integer> numbers) {
    return repeat(
        count / WRITES_PER_TASK,
        task -> {
          for (int index = 0; index < WRITES_PER_TASK; index++) {
            editDocument(numbers.apply(task * WRITES_PER_TASK + index), false);
          }
          return isAttached
              ? runOnCopies(
                  copy -> manager.getQueries().awaitCurrent(copy, IndexFixture.TEXT_INDEX))
              : store.awaitSync();
        });
  }

  private CompletableFuture<Void> purgeAndCompact() {
    for (int count = 0; count < 1000; count++) {
      editDocument(random.nextInt(documentCount), true);
    }
    return manager.getErasure().compact(copies.getFirst().getShard().databaseId());
  }

  private void editDocument(int number, boolean isPurge) {
    byte[] id = toId(number);
    DocumentKey key = DocumentKey.compute(new byte[16], id);
    ShardStore copy = copies.get(key.getShardIndex(SHARD_COUNT));
    copy.load(key, true)
        .thenAccept(
            previous -> {
              Leaf winner = previous.getWinner();
              Edit edit =
                  isPurge
                      ? new Edit.PurgeAll(id)
                      : new Edit.Update(
                          id, winner == null ? null : winner.revision(), generateContent(number));
              copy.put(previous, IndexFixture.applyEdit(previous, edit), id);
            });
  }

  private CompletableFuture<Void> printStatus() {
    for (long indexId : new long[] {IndexFixture.TEXT_INDEX, IndexManager.ID_INDEX}) {
      List<IndexStatus> statuses =
          copies.stream().map(copy -> manager.findStatus(copy, indexId)).toList();
      System.out.printf(
          "index %d: %d B of heap and %d B of disk per document, %.1f segments per copy%n",
          indexId,
          statuses.stream().mapToLong(IndexStatus::heapSizeBytes).sum() / documentCount,
          statuses.stream().mapToLong(IndexStatus::diskSizeBytes).sum() / documentCount,
          statuses.stream().mapToInt(IndexStatus::segmentCount).average().orElseThrow());
    }
    return CompletableFuture.completedFuture(null);
  }

  private Content generateContent(int number) {
    int firstWord = random.nextInt(wordOffsets.length - WORDS_PER_DOCUMENT);
    int offset = wordOffsets[firstWord];
    int length = wordOffsets[firstWord + WORDS_PER_DOCUMENT] - offset;
    byte[] head =
        ("{\"type\":\"patient\",\"key\":\"key" + number + "\",\"notes\":\"").getBytes(UTF_8);
    byte[] body = Arrays.copyOf(head, head.length + length + 2);
    System.arraycopy(corpus, offset, body, head.length, length);
    body[body.length - 2] = '"';
    body[body.length - 1] = '}';
    return new Content(false, body, new byte[0]);
  }

  private byte[] generateCorpus() {
    byte[][] words = new byte[WORD_COUNT][];
    Arrays.setAll(words, rank -> (getWord(rank) + " ").getBytes(UTF_8));
    ByteBuilder text = new ByteBuilder(1 << 20);
    for (int index = 0; index < wordOffsets.length; index++) {
      byte[] word = words[drawRank(WORD_COUNT)];
      wordOffsets[index] = text.size;
      text.append(word, 0, word.length);
    }
    return text.bytes;
  }

  /** Returns a word of 6 to 10 letters; one in ten is Cyrillic. */
  private static String getWord(int rank) {
    SplittableRandom letters = new SplittableRandom(rank);
    StringBuilder word = new StringBuilder();
    letters
        .ints(6 + rank % 5, 0, 26)
        .forEach(letter -> word.append((char) ((rank % 10 == 7 ? 'а' : 'a') + letter)));
    return word.toString();
  }

  /** Samples the Zipfian distribution with exponent 1. */
  private int drawRank(int rankCount) {
    return (int) Math.pow(rankCount, random.nextDouble()) - 1;
  }

  private CompletableFuture<Void> runOnCopies(Function<ShardStore, CompletableFuture<?>> task) {
    return CompletableFuture.allOf(copies.stream().map(task).toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> repeat(int count, IntFunction<CompletableFuture<Void>> task) {
    CompletableFuture<Void> last = new CompletableFuture<>();
    runNext(0, count, task, last);
    return last;
  }

  private void runNext(
      int index,
      int count,
      IntFunction<CompletableFuture<Void>> task,
      CompletableFuture<Void> last) {
    if (index == count) {
      last.complete(null);
      return;
    }
    task.apply(index)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                halt(failure);
              }
              loop.execute(() -> runNext(index + 1, count, task, last));
            });
  }

  private void runOnLoop(Supplier<CompletableFuture<Void>> task) {
    CompletableFuture.supplyAsync(task, loop).thenCompose(result -> result).join();
  }

  private static byte[] toId(int number) {
    return ("patient-" + (1_000_000_000 + number)).getBytes(UTF_8);
  }

  private static long getCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
