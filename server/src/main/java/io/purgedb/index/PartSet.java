package io.purgedb.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The buffers and segments of one index, and the location of each ordinal's live document. */
final class PartSet {
  private static final int NUMBER_BITS = 24;
  private static final int SLOT_COUNT = 1 << (Integer.SIZE - NUMBER_BITS);
  private static final int PAGE_BITS = 10;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;
  private static final int[] EMPTY_PAGE = {};

  static final int MAX_PART_DOCUMENT_COUNT = 1 << NUMBER_BITS;

  /** Oldest first. */
  final List<TermBuffer> buffers = new ArrayList<>();

  final List<Segment> segments = new ArrayList<>();

  private final @Nullable IndexPart[] partsBySlot = new IndexPart[SLOT_COUNT];

  /** For each ordinal, the slot above the document number, or 0. Slot 0 is never assigned. */
  private int[][] locationPages = new int[0][];

  /** Gives {@code part} a slot. It becomes searchable when it is added to one of the lists. */
  void assignSlot(IndexPart part) {
    int slot = 1;
    while (partsBySlot[slot] != null) {
      slot++;
    }
    partsBySlot[slot] = part;
    part.slot = slot;
  }

  void removePart(IndexPart part) {
    partsBySlot[part.slot] = null;
    (part instanceof Segment ? segments : buffers).remove(part);
  }

  boolean containsOrdinal(int ordinal) {
    return getLocation(ordinal) != 0;
  }

  void removeOrdinal(int ordinal) {
    int location = getLocation(ordinal);
    if (location != 0) {
      IndexPart part = Objects.requireNonNull(partsBySlot[location >>> NUMBER_BITS]);
      Bitmaps.clearBit(part.liveBits, location & (MAX_PART_DOCUMENT_COUNT - 1));
      part.liveCount--;
      locationPages[ordinal >>> PAGE_BITS][ordinal & PAGE_MASK] = 0;
    }
  }

  /** Records that document {@code number} of {@code part} is the live one of its ordinal. */
  void setLocation(IndexPart part, int number) {
    int ordinal = part.ordinals[number];
    int pageIndex = ordinal >>> PAGE_BITS;
    int pageCount = locationPages.length;
    if (pageIndex >= pageCount) {
      locationPages = Arrays.copyOf(locationPages, pageIndex + 1 + pageCount / 2);
      Arrays.fill(locationPages, pageCount, locationPages.length, EMPTY_PAGE);
    }
    if (locationPages[pageIndex].length == 0) {
      locationPages[pageIndex] = new int[PAGE_MASK + 1];
    }
    locationPages[pageIndex][ordinal & PAGE_MASK] = part.slot << NUMBER_BITS | number;
  }

  void markLive(Segment segment, int number) {
    setLocation(segment, number);
    Bitmaps.setBit(segment.liveBits, number);
    segment.liveCount++;
  }

  /**
   * Makes each document of {@code output} live that is still live in one of its {@code inputs}. It
   * may be offloaded while no batch is applied, since queries do not use the locations.
   */
  void transferLiveness(List<? extends IndexPart> inputs, Segment output) {
    boolean[] isInputSlot = new boolean[SLOT_COUNT];
    inputs.forEach(input -> isInputSlot[input.slot] = true);
    for (int number = 0; number < output.documentCount; number++) {
      if (isInputSlot[getLocation(output.ordinals[number]) >>> NUMBER_BITS]) {
        markLive(output, number);
      }
    }
  }

  long getHeapSizeBytes() {
    return Arrays.stream(locationPages).mapToLong(page -> 4L * page.length).sum()
        + segments.stream().mapToLong(Segment::getHeapSizeBytes).sum()
        + buffers.stream().mapToLong(TermBuffer::getHeapSizeBytes).sum();
  }

  long countLiveDocuments() {
    return segments.stream().mapToLong(part -> part.liveCount).sum()
        + buffers.stream().mapToLong(part -> part.liveCount).sum();
  }

  private int getLocation(int ordinal) {
    int pageIndex = ordinal >>> PAGE_BITS;
    int[] page = pageIndex < locationPages.length ? locationPages[pageIndex] : EMPTY_PAGE;
    return page.length == 0 ? 0 : page[ordinal & PAGE_MASK];
  }
}
