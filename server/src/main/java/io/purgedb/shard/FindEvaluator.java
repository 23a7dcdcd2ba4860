package io.purgedb.shard;

import io.netty.buffer.ByteBuf;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.index.IndexManager;
import io.purgedb.index.analysis.ElementAnalyzer;
import io.purgedb.index.analysis.JsonAnalyzer;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Encoding;
import io.purgedb.model.Partition;
import io.purgedb.replication.sync.ChangeCursors;
import io.purgedb.selector.Selector;
import io.purgedb.shard.DocumentLoader.Target;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Codec;
import io.purgedb.transport.MethodId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Scans the first entries of index ranges, and returns the documents that match a selector. */
public final class FindEvaluator
    implements ShardEvaluator<FindEvaluator.Parameters, FindEvaluator.Page> {
  public record Parameters(
      long indexId,
      List<String> fields,
      List<IdRange> ranges,
      Selector selector,
      @Nullable Partition partition,
      int entryCountPerShard,
      int matchLimit) {
    static Parameters read(ByteBuf buffer) {
      return new Parameters(
          buffer.readLong(),
          Encoding.readList(buffer, Encoding::readString),
          Encoding.readList(buffer, IdRanges::read),
          Selector.parseLazily(Encoding.readBytes(buffer), false),
          Encoding.readNullable(buffer, input -> new Partition(Encoding.readString(input))),
          Encoding.readVarInt(buffer),
          Encoding.readVarInt(buffer));
    }

    static void write(ByteBuf buffer, Parameters parameters) {
      buffer.writeLong(parameters.indexId);
      Encoding.writeList(buffer, parameters.fields, Encoding::writeString);
      Encoding.writeList(buffer, parameters.ranges, IdRanges::write);
      Encoding.writeBytes(buffer, parameters.selector.getJson());
      Encoding.writeNullable(
          buffer,
          parameters.partition,
          (output, partition) -> Encoding.writeString(output, partition.name()));
      Encoding.writeVarLong(buffer, parameters.entryCountPerShard);
      Encoding.writeVarLong(buffer, parameters.matchLimit);
    }
  }

  /**
   * A matching document and its current index entry.
   *
   * @param digest that of the stored state before the document was loaded
   */
  public record Match(byte[] entry, Document document, long digest) {
    static Match read(ByteBuf buffer) {
      return new Match(
          Encoding.readBytes(buffer), DocumentCodec.readKeyedDocument(buffer), buffer.readLong());
    }

    static void write(ByteBuf buffer, Match match) {
      Encoding.writeBytes(buffer, match.entry);
      DocumentCodec.writeKeyedDocument(buffer, match.document);
      buffer.writeLong(match.digest);
    }
  }

  /**
   * The result of one message.
   *
   * @param matches unordered: every match through {@code boundary}, and possibly later ones
   * @param boundary the entry after which the next page begins, or null if the ranges are exhausted
   * @param examinedCount the number of documents that were loaded
   * @param heads for each answered shard, a position before its scan
   * @param isSnapshot whether each copy scanned all ranges in one state of its index
   */
  public record Page(
      List<Match> matches,
      byte @Nullable [] boundary,
      int examinedCount,
      List<ShardHead> heads,
      boolean isSnapshot) {
    static Page read(ByteBuf buffer) {
      return new Page(
          Encoding.readList(buffer, Match::read),
          IdRanges.readOptionalId(buffer),
          Encoding.readVarInt(buffer),
          Encoding.readList(buffer, ShardHead::read),
          buffer.readBoolean());
    }

    static void write(ByteBuf buffer, Page page) {
      Encoding.writeList(buffer, page.matches, Match::write);
      IdRanges.writeOptionalId(buffer, page.boundary);
      Encoding.writeVarLong(buffer, page.examinedCount);
      Encoding.writeList(buffer, page.heads, ShardHead::write);
      buffer.writeBoolean(page.isSnapshot);
    }
  }

  /** A change feed from {@code position} has every change that a scan of {@code shard} lacked. */
  public record ShardHead(int shard, ShardPosition position) {
    static ShardHead read(ByteBuf buffer) {
      return new ShardHead(Encoding.readVarInt(buffer), ShardPosition.read(buffer));
    }

    static void write(ByteBuf buffer, ShardHead head) {
      Encoding.writeVarLong(buffer, head.shard);
      head.position.write(buffer);
    }
  }

  private record CopyScan(CopyPage page, @Nullable ShardHead head, boolean isSnapshot) {}

  /** The first entries of one copy. {@code boundary} is null if it has no others. */
  private record CopyPage(List<Candidate> candidates, byte @Nullable [] boundary) {}

  private record Candidate(byte[] entry, Target target, long digest) {
    Candidate(byte[] entry, Target target) {
      this(entry, target, target.copy().getDigest(target.key()));
    }
  }

  public static final ShardMethod<Parameters, Page> METHOD =
      ShardMethod.create(
              MethodId.FIND_DOCUMENTS,
              new Codec<>(Parameters::write, Parameters::read),
              new Codec<>(Page::write, Page::read))
          .withResultSize(
              page ->
                  page.matches.stream()
                      .mapToLong(match -> match.entry.length + match.document.getContentSizeBytes())
                      .sum());

  /** Bounds the duration of one message. */
  private static final int MAX_EXAMINED_BYTES = 2 << 20;

  private static final int MAX_ELEMENT_PAGE_SIZE = 4096;

  private final IndexManager indexes;
  private final ChangeCursors cursors;

  public FindEvaluator(IndexManager indexes, ChangeCursors cursors) {
    this.cursors = cursors;
    this.indexes = indexes;
  }

  @Override
  public boolean requiresSavedState(Parameters parameters) {
    return true;
  }

  @Override
  public CompletableFuture<Page> evaluate(Evaluation evaluation, Parameters parameters) {
    CompletableFuture<List<CopyScan>> scanned =
        ElementAnalyzer.hasElementPath(parameters.fields())
            ? scanElements(evaluation, parameters)
            : evaluation.<CopyScan>mapCopies(copy -> scanCopy(evaluation, copy, parameters));
    return scanned.thenCompose(
        scans -> new Filter(evaluation.getLoader(), parameters, scans).loadMatches());
  }

  private CompletableFuture<List<CopyScan>> scanElements(
      Evaluation evaluation, Parameters parameters) {
    int limit =
        Math.min(
            MAX_ELEMENT_PAGE_SIZE,
            parameters.matchLimit()
                + parameters.entryCountPerShard() * evaluation.getCopies().size());
    return new ElementScan(indexes, evaluation, parameters)
        .readPages(
            evaluation.getCopies(), ElementScan.findStartKey(parameters.ranges().getFirst()), limit)
        .thenApply(pages -> pages.stream().map(FindEvaluator::convertPage).toList());
  }

  private static CopyScan convertPage(ElementScan.Page page) {
    List<Candidate> candidates =
        page.targets().stream()
            .map(target -> new Candidate(ElementScan.encodeEntry(target.key()), target))
            .toList();
    return new CopyScan(
        new CopyPage(candidates, page.hasMore() ? candidates.getLast().entry() : null), null, true);
  }

  private CompletableFuture<@Nullable CopyScan> scanCopy(
      Evaluation evaluation, ShardStore copy, Parameters parameters) {
    long startSequence = copy.getUpdateSequence();
    ShardHead head =
        new ShardHead(
            copy.getShard().index(),
            ShardPosition.INITIAL.advanceToHead(
                evaluation.getCopyIndex(copy), cursors.getPeerCursors(copy.getShard())));
    return scanRanges(evaluation, copy, parameters, 0, new ArrayList<>())
        .thenApply(
            page ->
                new CopyScan(
                    page,
                    head,
                    parameters.ranges().size() == 1 || copy.getUpdateSequence() == startSequence));
  }

  /** Appends the entries of the ranges from {@code rangeIndex} on to {@code candidates}. */
  private CompletableFuture<CopyPage> scanRanges(
      Evaluation evaluation,
      ShardStore copy,
      Parameters parameters,
      int rangeIndex,
      List<Candidate> candidates) {
    int limit = parameters.entryCountPerShard() - candidates.size();
    if (rangeIndex == parameters.ranges().size()) {
      return CompletableFuture.completedFuture(new CopyPage(candidates, null));
    } else if (limit == 0) {
      return CompletableFuture.completedFuture(
          new CopyPage(candidates, candidates.getLast().entry()));
    }
    IdRange range = parameters.ranges().get(rangeIndex);
    byte[] id = parameters.indexId() == IndexManager.ID_INDEX ? IdRanges.findSingleId(range) : null;
    if (id != null) {
      DatabaseInfo database = evaluation.getDatabase();
      DocumentKey key = database.computeKey(id);
      if (copy.findOrdinal(key) >= 0) {
        candidates.add(new Candidate(id, new Target(copy, key)));
      }
      return scanRanges(evaluation, copy, parameters, rangeIndex + 1, candidates);
    }
    return new EntryScan(indexes, copy, parameters)
        .scanEntries(range, limit)
        .thenCompose(
            page -> {
              page.rows()
                  .forEach(
                      row -> candidates.add(new Candidate(row.id(), new Target(copy, row.key()))));
              int nextIndex =
                  page.rows().size() < page.rangeRowCount() ? rangeIndex : rangeIndex + 1;
              return scanRanges(evaluation, copy, parameters, nextIndex, candidates);
            });
  }

  /** Loads the scanned documents in entry order, until a limit is reached. */
  private static final class Filter {
    private final Parameters parameters;
    private final DocumentLoader loader;

    /** Is null for an index on array elements. */
    private final @Nullable JsonAnalyzer analyzer;

    private final List<CopyScan> scans;
    private final List<Candidate> candidates = new ArrayList<>();
    private final List<Match> matches = new ArrayList<>();
    private byte @Nullable [] boundary;
    private int examinedCount;
    private long examinedBytes;
    private long matchBytes;

    Filter(DocumentLoader loader, Parameters parameters, List<CopyScan> scans) {
      this.scans = scans;
      this.loader = loader;
      this.parameters = parameters;
      this.analyzer =
          ElementAnalyzer.hasElementPath(parameters.fields())
              ? null
              : new JsonAnalyzer(parameters.fields());
      IdRange range = parameters.ranges().getFirst();
      for (CopyScan scan : scans) {
        candidates.addAll(scan.page().candidates());
        boundary = IdRanges.selectEarlierBoundary(range, boundary, scan.page().boundary());
      }
      candidates.removeIf(next -> IdRanges.isAfterBoundary(range, next.entry(), boundary));
      candidates.sort(Comparator.comparing(Candidate::entry, IdRanges.getScanOrder(range)));
    }

    CompletableFuture<Page> loadMatches() {
      return loader
          .visitDocuments(
              candidates.stream().map(Candidate::target).toList(),
              parameters.selector(),
              this::examineDocument)
          .thenApply(
              _ ->
                  new Page(
                      matches,
                      examinedCount < candidates.size()
                          ? candidates.get(examinedCount - 1).entry()
                          : boundary,
                      examinedCount,
                      scans.stream().map(CopyScan::head).filter(Objects::nonNull).toList(),
                      scans.stream().allMatch(CopyScan::isSnapshot)));
    }

    /** The entry is computed again, because the document may have changed since the scan. */
    private boolean examineDocument(Document document) {
      long digest = candidates.get(examinedCount++).digest();
      examinedBytes += document.getContentSizeBytes();
      byte[] entry =
          analyzer != null
              ? analyzer.computeEntry(document)
              : ElementScan.encodeEntry(document.key());
      if (entry != null
          && JsonAnalyzer.findQueriedWinner(document) != null
          && IdRanges.containsId(parameters.ranges(), entry)
          && parameters.selector().matches(document, document.leaves().getFirst())) {
        matches.add(new Match(entry, DocumentLoader.project(document, true), digest));
        matchBytes += document.getContentSizeBytes();
      }
      return matches.size() < parameters.matchLimit()
          && matchBytes < loader.getMaxResponseBytes()
          && examinedBytes < MAX_EXAMINED_BYTES;
    }
  }
}
