package io.purgedb.index.segment;

import io.purgedb.index.buffer.PostingBuffer;
import io.purgedb.index.postings.Bitmaps;
import io.purgedb.index.postings.IndexPart;
import io.purgedb.index.postings.LengthCodes;
import io.purgedb.index.segment.Segment.Section;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The members, buffers and segments of one index. The <em>location</em> of a live document is the
 * slot of its part above its document number. Slot 0 is never assigned.
 */
public final class PartSet {
  static final int NUMBER_BITS = 22;
  private static final int SLOT_COUNT = 1 << (Integer.SIZE - NUMBER_BITS);

  /** Bounds the memory and the duration of one merge. */
  static final int MAX_PART_DOCUMENT_COUNT = 1 << NUMBER_BITS;

  /** Leaves slots for the buffers and for the outputs of a flush and a merge. */
  static final int MAX_SEGMENT_COUNT = SLOT_COUNT - 256;

  /** By shard index. */
  final Int2ObjectMap<IndexMember> members = new Int2ObjectRBTreeMap<>();

  /** Oldest first. */
  public final List<PostingBuffer> buffers = new ArrayList<>();

  public final List<Segment> segments = new ArrayList<>();

  private @Nullable IndexPart[] partsBySlot = new IndexPart[8];
  private long diskSizeBytes;
  private long segmentHeapBytes;

  /** Gives {@code part} a slot. It becomes searchable when it is added to one of the lists. */
  void assignSlot(IndexPart part) {
    int slot = 1;
    while (slot < partsBySlot.length && partsBySlot[slot] != null) {
      slot++;
    }
    if (slot == partsBySlot.length) {
      partsBySlot = Arrays.copyOf(partsBySlot, Math.min(SLOT_COUNT, 2 * slot));
    }
    partsBySlot[slot] = part;
    part.slot = slot;
  }

  void addSegment(Segment segment) {
    segments.add(segment);
    diskSizeBytes += segment.sizeBytes;
    segmentHeapBytes += segment.getHeapSizeBytes();
  }

  void removePart(IndexPart part) {
    partsBySlot[part.slot] = null;
    if (part instanceof Segment segment) {
      segments.remove(segment);
      diskSizeBytes -= segment.sizeBytes;
      segmentHeapBytes -= segment.getHeapSizeBytes();
    } else {
      buffers.remove(part);
    }
  }

  /** Returns the member whose documents {@code section} holds, or null if it has been removed. */
  public @Nullable IndexMember findMember(Section section) {
    IndexMember member = members.get(section.shard());
    return member != null && member.buildId == section.buildId() ? member : null;
  }

  public int getMemberCount() {
    return members.size();
  }

  void removeMember(IndexMember member) {
    for (Segment segment : segments) {
      for (Section section : segment.sections) {
        if (member.equals(findMember(section))) {
          segment.liveCount -= Bitmaps.countRange(segment.liveBits, section.start(), section.end());
          Bitmaps.fillRange(segment.liveBits, section.start(), section.end(), false);
          segment.liveSnapshots.discardSnapshots();
        }
      }
    }
    for (PostingBuffer buffer : buffers) {
      char[] shards = buffer.listShards();
      for (int number = 0; number < buffer.documentCount; number++) {
        if (shards[number] == member.shard && Bitmaps.isSet(buffer.liveBits, number)) {
          Bitmaps.clearBit(buffer.liveBits, number);
          buffer.liveCount--;
        }
      }
    }
    members.remove(member.shard);
    member.locations.clear();
  }

  void removeOrdinal(IndexMember member, int ordinal) {
    int location = member.locations.getLocation(ordinal);
    if (location != 0) {
      member.liveLength -= markDead(location);
      member.locations.setLocation(ordinal, 0);
    }
  }

  /** Returns the length of the document. */
  private int markDead(int location) {
    IndexPart part = Objects.requireNonNull(partsBySlot[location >>> NUMBER_BITS]);
    for (int number = location & (MAX_PART_DOCUMENT_COUNT - 1);
        number >= 0;
        number = number < part.previousRows.length ? part.previousRows[number] - 1 : -1) {
      Bitmaps.clearBit(part.liveBits, number);
      part.liveSnapshots.recordRemoval(number);
      part.liveCount--;
    }
    return getLength(part, location & (MAX_PART_DOCUMENT_COUNT - 1));
  }

  private static int getLength(IndexPart part, int number) {
    return part.lengthCodes.length == 0 ? 0 : LengthCodes.decodeLength(part.lengthCodes[number]);
  }

  /** Records that document {@code number} of {@code part} is the live one of its ordinal. */
  void markLive(IndexMember member, IndexPart part, int number) {
    member.liveLength += getLength(part, number);
    setLocation(member, part, number);
  }

  /** Returns whether {@code ordinal} is live in another part than {@code part}. */
  static boolean isLiveElsewhere(IndexMember member, int ordinal, IndexPart part) {
    int location = member.locations.getLocation(ordinal);
    return location != 0 && location >>> NUMBER_BITS != part.slot;
  }

  private static void setLocation(IndexMember member, IndexPart part, int number) {
    int previous = member.locations.getLocation(part.getOrdinal(number));
    if (previous >>> NUMBER_BITS == part.slot) {
      if (part.previousRows.length <= number) {
        part.previousRows = IntArrays.grow(part.previousRows, part.documentCount);
      }
      part.previousRows[number] = (previous & (MAX_PART_DOCUMENT_COUNT - 1)) + 1;
    }
    member.locations.setLocation(part.getOrdinal(number), part.slot << NUMBER_BITS | number);
    Bitmaps.setBit(part.liveBits, number);
    part.liveSnapshots.discardSnapshots();
    part.liveCount++;
  }

  /**
   * Makes each document of {@code output} live that is still live in one of its {@code inputs}. It
   * may be offloaded under the mutation lock, since queries do not use the locations.
   */
  void transferLiveness(List<? extends IndexPart> inputs, Segment output) {
    boolean[] isInputSlot = new boolean[SLOT_COUNT];
    inputs.forEach(input -> isInputSlot[input.slot] = true);
    // The further rows of a document find its first one there.
    isInputSlot[output.slot] = true;
    for (Section section : output.sections) {
      IndexMember member = findMember(section);
      for (int number = section.start(); member != null && number < section.end(); number++) {
        if (isInputSlot[member.locations.getLocation(output.getOrdinal(number)) >>> NUMBER_BITS]) {
          setLocation(member, output, number);
        }
      }
    }
  }

  /** Returns the size of the parts, without the locations. */
  public long getHeapSizeBytes() {
    long sizeBytes = segmentHeapBytes;
    for (PostingBuffer buffer : buffers) {
      sizeBytes += buffer.getHeapSizeBytes();
    }
    return sizeBytes;
  }

  public long getDiskSizeBytes() {
    return diskSizeBytes;
  }
}
