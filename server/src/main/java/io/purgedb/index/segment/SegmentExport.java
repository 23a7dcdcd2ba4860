package io.purgedb.index.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.index.analysis.Analyzer;
import io.purgedb.index.postings.Bitmaps;
import io.purgedb.index.segment.Segment.Section;
import io.purgedb.model.DocumentKey;
import io.purgedb.storage.ShardStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Merges the documents that another copy selects into one segment for that copy, chunk by chunk.
 * The files are never sent, because they hold other shards and purged terms. It uses the segments
 * as of its creation, which are not erased before {@link #close}.
 */
public final class SegmentExport {
  /** What the index holds for the state that another copy has of a key. */
  public enum Match {
    /** The state differs, or is not indexed yet. */
    UNKNOWN,
    /** The analyzer excludes the state. */
    EXCLUDED,
    /** The state is exported, unless it is in a buffer or in a segment that is not worth a pass. */
    INDEXED
  }

  /** The next bytes of the segment. An export without documents has one empty chunk. */
  public record Chunk(byte[] bytes, boolean isLast) {}

  private record Input(Segment segment, long[] selectedBits, int selectedCount) {}

  /** A pass over this many documents of a segment costs as much as indexing one. */
  private static final int SCANS_PER_INDEXING = 16;

  /** One posting list, or what follows the terms, may exceed a chunk. This bounds their memory. */
  private static final int MAX_UNSENT_BYTES = 64 << 20;

  private static final int NOT_SELECTED = -1;

  private final IndexMember member;
  private final Analyzer analyzer;
  private final IndexResources resources;
  private final SegmentFiles files;
  private final List<Segment> segments = new ArrayList<>();
  private final List<long[]> liveBits = new ArrayList<>();

  /** The segments reflect each document whose latest change is at or below it. */
  private final long indexedSequence;

  /** By local ordinal. */
  private final int[] targetOrdinals;

  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final ByteBuf unsentBytes = Unpooled.buffer();
  private final RegionWriter output = new RegionWriter(this::appendBytes);
  private SegmentBuilder.@Nullable Build build;
  private boolean isBuilt;
  private CompletableFuture<Chunk> lastRead =
      CompletableFuture.completedFuture(new Chunk(new byte[0], false));

  /** The caller holds the lock of the index. */
  SegmentExport(
      IndexMember member,
      Analyzer analyzer,
      IndexResources resources,
      SegmentFiles files,
      PartSet parts) {
    this.member = member;
    this.analyzer = analyzer;
    this.resources = resources;
    this.files = files;
    for (Segment segment : parts.segments) {
      if (findSection(segment) != null) {
        segments.add(segment);
        liveBits.add(segment.liveBits.clone());
      }
    }
    indexedSequence = member.position.updateSequence();
    targetOrdinals = new int[member.copy.getOrdinalCount()];
    Arrays.fill(targetOrdinals, NOT_SELECTED);
    files.trackRead(closed);
  }

  private @Nullable Section findSection(Segment segment) {
    return segment.sections.stream()
        .filter(section -> section.shard() == member.shard && section.buildId() == member.buildId)
        .findFirst()
        .orElse(null);
  }

  /** Selects {@code key} if its indexed state has {@code digest}. Precedes the first read. */
  public Match selectDocument(DocumentKey key, long digest, int targetOrdinal) {
    ShardStore copy = member.copy;
    int ordinal = copy.findOrdinal(key);
    if (ordinal < 0
        || ordinal >= targetOrdinals.length
        || copy.getDigest(ordinal) != digest
        || copy.getUpdateSequence(ordinal) > indexedSequence) {
      return Match.UNKNOWN;
    }
    targetOrdinals[ordinal] = targetOrdinal;
    return member.locations.containsOrdinal(ordinal) ? Match.INDEXED : Match.EXCLUDED;
  }

  /**
   * Builds the next chunk on another thread, after the previous one has completed.
   *
   * @param emptySection the section of the segment, without its range of documents
   */
  public CompletableFuture<Chunk> readChunk(Section emptySection) {
    lastRead = files.offloadRead(() -> buildChunk(emptySection));
    return lastRead;
  }

  private Chunk buildChunk(Section emptySection) throws IOException {
    if (build == null) {
      List<Input> inputs = selectInputs();
      if (inputs.isEmpty()) {
        return new Chunk(new byte[0], true);
      }
      build =
          new SegmentBuilder(
                  analyzer,
                  inputs.stream().map(Input::segment).toList(),
                  inputs.stream().map(Input::selectedBits).toArray(long[][]::new),
                  emptySection,
                  ordinal -> targetOrdinals[ordinal])
              .startBuild(output, resources.config.blockSizeBytes());
    }
    int chunkBytes = resources.transferLimits.chunkBytes();
    while (!isBuilt && unsentBytes.readableBytes() < chunkBytes) {
      if (!build.writeNextTerm()) {
        build.finishSegment();
        isBuilt = true;
      }
    }
    if (build.hasPlaceholderTerm) {
      throw new IOException("a document could not be analyzed here, but may be on another node");
    }
    byte[] bytes =
        ByteBufUtil.getBytes(
            unsentBytes.readSlice(Math.min(chunkBytes, unsentBytes.readableBytes())));
    unsentBytes.discardSomeReadBytes();
    return new Chunk(bytes, isBuilt && !unsentBytes.isReadable());
  }

  private void appendBytes(ByteBuffer bytes, long offset) throws IOException {
    if (unsentBytes.readableBytes() > MAX_UNSENT_BYTES - bytes.remaining()) {
      throw new IOException(
          "an export has over " + MAX_UNSENT_BYTES + " unsent bytes at offset " + offset);
    }
    unsentBytes.writeBytes(bytes);
  }

  /** Returns the segments with the most selected documents, within the limits of one merge. */
  private List<Input> selectInputs() {
    List<Input> candidates = new ArrayList<>();
    for (int index = 0; index < segments.size(); index++) {
      Input input = selectDocuments(segments.get(index), liveBits.get(index));
      if ((long) input.selectedCount * SCANS_PER_INDEXING >= input.segment.documentCount) {
        candidates.add(input);
      }
    }
    candidates.sort(Comparator.comparingInt(Input::selectedCount).reversed());
    List<Input> inputs = new ArrayList<>();
    int documentCount = 0;
    for (Input input : candidates) {
      documentCount += input.selectedCount;
      if (inputs.size() < Integer.SIZE && documentCount <= PartSet.MAX_PART_DOCUMENT_COUNT) {
        inputs.add(input);
      }
    }
    return inputs;
  }

  private Input selectDocuments(Segment segment, long[] segmentLiveBits) {
    Section section = Objects.requireNonNull(findSection(segment));
    long[] selectedBits = new long[segmentLiveBits.length];
    int selectedCount = 0;
    for (int number = section.start(); number < section.end(); number++) {
      if (Bitmaps.isSet(segmentLiveBits, number)
          && targetOrdinals[segment.getOrdinal(number)] != NOT_SELECTED) {
        Bitmaps.setBit(selectedBits, number);
        selectedCount++;
      }
    }
    return new Input(segment, selectedBits, selectedCount);
  }

  /** Releases the segments once the running read has ended. No read may follow. */
  public void close() {
    lastRead.whenComplete((_, _) -> closed.complete(null));
  }
}
