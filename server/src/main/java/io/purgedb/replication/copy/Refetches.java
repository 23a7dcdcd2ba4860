package io.purgedb.replication.copy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Encoding;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The keys that a copy must fetch again from each peer, because an erasure rule dropped a stored
 * leaf or made it pending. The cursors may have passed the ancestors that the leaf superseded.
 *
 * <p>The durable fields are one attribute of the store: for each copy index, the overflow flag and
 * the keys. The copy's own index denotes the source of its move.
 */
public final class Refetches {
  /** Further keys are not stored: the copy compares all of the peer's digests instead. */
  public static final int MAX_KEY_COUNT = 64;

  private static final String ATTRIBUTE = "refetches";

  /** The keys that were outstanding when {@code version} keys had been added. */
  public record Snapshot(List<DocumentKey> keys, long version) {}

  private static final class Backlog {
    final Map<DocumentKey, Long> versionsByKey = new LinkedHashMap<>();
    boolean hasOverflowed;
  }

  private final ShardCopy copy;
  private final List<Backlog> backlogs;
  private long version;
  private long latestSequence;

  /** Requires the store and the links of {@code copy}. */
  Refetches(ShardCopy copy) {
    this.copy = copy;
    latestSequence = copy.store.getUpdateSequence();
    backlogs = Stream.generate(Backlog::new).limit(copy.links.size() + 1L).toList();
    byte[] saved = copy.store.getAttribute(ATTRIBUTE);
    if (saved != null) {
      ByteBuf buffer = Unpooled.wrappedBuffer(saved);
      for (Backlog backlog : backlogs) {
        backlog.hasOverflowed = buffer.readBoolean();
        Encoding.readList(buffer, DocumentCodec::readKey)
            .forEach(key -> backlog.versionsByKey.put(key, 0L));
      }
    }
  }

  /** Call it before the changed document is stored, so that no crash retains only that change. */
  void addKey(DocumentKey key) {
    version++;
    latestSequence = copy.store.getUpdateSequence() + 1;
    boolean isChanged = false;
    for (PeerLink link : copy.role.getPulledLinks()) {
      Backlog backlog = backlogs.get(link.peerIndex);
      if (backlog.versionsByKey.size() < MAX_KEY_COUNT || backlog.versionsByKey.containsKey(key)) {
        isChanged |= backlog.versionsByKey.put(key, version) == null;
      } else {
        isChanged |= !backlog.hasOverflowed;
        backlog.hasOverflowed = true;
      }
      link.resumeRounds();
    }
    if (isChanged) {
      writeAttribute();
      copy.requireRoundsIfRecovering();
    }
  }

  /** Returns whether the cursors of {@code link} overstate what the copy holds. */
  public boolean isOutstanding(PeerLink link) {
    Backlog backlog = backlogs.get(link.peerIndex);
    return backlog.hasOverflowed || !backlog.versionsByKey.isEmpty();
  }

  /** Returns a number above each update sequence that the copy had when a key was added. */
  public long getLatestSequence() {
    return latestSequence;
  }

  public Snapshot createSnapshot(PeerLink link) {
    return new Snapshot(List.copyOf(backlogs.get(link.peerIndex).versionsByKey.keySet()), version);
  }

  /** Removes the keys of {@code fetched}, except those that were added again since. */
  public void removeKeys(PeerLink link, Snapshot fetched) {
    if (!fetched.keys.isEmpty()) {
      backlogs.get(link.peerIndex).versionsByKey.values().removeIf(each -> each <= fetched.version);
      writeAttribute();
    }
  }

  /**
   * Resets the update cursor of {@code link} after an overflow. Call it at the end of the peer's
   * changes, so that one pass follows any number of drops during a catch-up.
   *
   * @return whether the cursor was reset
   */
  public boolean resetCursorIfOverflowed(PeerLink link) {
    Backlog backlog = backlogs.get(link.peerIndex);
    if (!backlog.hasOverflowed) {
      return false;
    }
    link.updateCursor = 0;
    link.voidRound();
    copy.save();
    backlog.hasOverflowed = false;
    writeAttribute();
    return true;
  }

  private void writeAttribute() {
    ByteBuf buffer = Unpooled.buffer();
    for (Backlog backlog : backlogs) {
      Encoding.writeList(
          buffer.writeBoolean(backlog.hasOverflowed),
          List.copyOf(backlog.versionsByKey.keySet()),
          DocumentCodec::writeKey);
    }
    copy.store.setAttribute(ATTRIBUTE, ByteBufUtil.getBytes(buffer));
  }
}
