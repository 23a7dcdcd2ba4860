package io.purgedb.replication.copy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.cluster.Move;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.PurgeLog;
import io.purgedb.storage.ShardStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part that a {@link ShardCopy} has in the placement of its shard and in a {@link Move}.
 *
 * <p>The target of a move pre-copies from all three copies as {@code INCOMING}. At the cut-over it
 * becomes a {@code HOLDER} that recovers, and the source becomes {@code OUTGOING}. The target
 * neither votes nor is a source until it has the last changes of the outgoing copy, so the move
 * never lowers the number of copies that hold a saved change.
 *
 * <p>The durable fields are one attribute of the {@link ShardStore}: the kind's initial, the copy
 * index, the provisional incarnation and the {@link #sourceLink}. An outgoing copy that has served
 * no pull adds one byte.
 */
public final class CopyRole {
  public enum Kind {
    /** The placement names this node. */
    HOLDER,
    /** Pulls from the holders, and never votes. */
    INCOMING,
    /** Is only a source for its successor, and never votes again. */
    OUTGOING
  }

  /**
   * The role that the metadata gives this node for one shard.
   *
   * @param generation see {@link io.purgedb.cluster.DatabaseInfo#generations}
   * @param isSourceLost whether the operator declared the source of {@code move} lost
   */
  record Assignment(
      Kind kind, int copyIndex, int generation, @Nullable Move move, boolean isSourceLost) {}

  /**
   * How far a provisional incarnation is above the known ones, so that the source's recoveries
   * during the pre-copy rarely reach it.
   */
  public static final int PROVISIONAL_INCARNATION_GAP = 16;

  private static final String ATTRIBUTE = "role";
  private static final String TARGET_CONSUMER = "move";

  /** On the target of a move: the link to the copy that it replaces. */
  final PeerLink sourceLink;

  /** On the other copies: the target of the move, as a consumer of the purge log. */
  public final PeerLink targetLink;

  /** The first incarnation of a pre-copy until the copy takes one that its peers record, else 0. */
  public int provisionalIncarnation;

  private final ShardCopy copy;
  private Assignment assignment;
  private List<PeerLink> pulledLinks = List.of();
  private boolean hasSource;
  private boolean hasTarget;

  /** Whether the copy has served no pull since it became outgoing. */
  private boolean isHandoverUnstarted;

  CopyRole(ShardCopy copy, int copyIndex, long nowNanos) {
    this.copy = copy;
    sourceLink = new PeerLink(copy, copyIndex, "source", nowNanos);
    targetLink = new PeerLink(copy, copyIndex, TARGET_CONSUMER, nowNanos);
    Kind kind = Kind.HOLDER;
    byte[] saved = copy.store.getAttribute(ATTRIBUTE);
    if (saved != null) {
      ByteBuf buffer = Unpooled.wrappedBuffer(saved);
      kind = readKind(saved);
      provisionalIncarnation = buffer.skipBytes(2).readInt();
      sourceLink.read(buffer);
      isHandoverUnstarted = buffer.isReadable();
    }
    assignment = new Assignment(kind, copyIndex, 0, null, false);
  }

  /**
   * Returns whether {@code store} may take {@code next}; otherwise it is from an earlier tenure.
   */
  static boolean isReusable(ShardStore store, Assignment next) {
    byte[] saved = store.getAttribute(ATTRIBUTE);
    if (saved == null) {
      return next.kind() != Kind.INCOMING;
    }
    Kind kind = readKind(saved);
    return saved[1] == next.copyIndex()
        && (kind == next.kind()
            || (kind == Kind.INCOMING && next.kind() == Kind.HOLDER)
            || (kind == Kind.HOLDER && next.kind() == Kind.OUTGOING));
  }

  public Kind getKind() {
    return assignment.kind();
  }

  public int getGeneration() {
    return assignment.generation();
  }

  public boolean hasMove() {
    return assignment.move() != null;
  }

  /** Returns the move that brings this copy to this node, if that is in progress. */
  public @Nullable Move findIncomingMove() {
    return hasTarget || getKind() == Kind.OUTGOING || !isMoveOfThisCopy()
        ? null
        : assignment.move();
  }

  /** Returns the links that the copy pulls from. */
  public List<PeerLink> getPulledLinks() {
    return pulledLinks;
  }

  /** Returns whether the copy is in the placement and has everything that its predecessor had. */
  public boolean isMember() {
    return assignment.kind() == Kind.HOLDER && !(hasSource && sourceLink.isSyncRequired);
  }

  /** Returns whether {@code link} leads to an outgoing copy whose last changes are outstanding. */
  public boolean awaitsHandover(PeerLink link) {
    return getKind() == Kind.HOLDER && link.equals(sourceLink) && link.isSyncRequired;
  }

  /**
   * Returns whether this disk has served no pull since the copy became outgoing. After a reboot it
   * may be a snapshot from before one, which still has every change that the copy acknowledged.
   */
  public boolean isHandoverUnstarted() {
    return isHandoverUnstarted;
  }

  /** Call it before the sync that precedes the answer to a pull. */
  public void recordPull() {
    if (isHandoverUnstarted) {
      isHandoverUnstarted = false;
      saveState();
    }
  }

  /** Returns the link through which {@code nodeId} may pull, or null. */
  public @Nullable PeerLink findPullingLink(int nodeId, int copyIndex, int generation) {
    if (generation != getGeneration()) {
      return null;
    }
    if (hasTarget && nodeId == targetLink.nodeId) {
      // A recovery does not ask the target for incarnations, so the target must learn none that
      // the peers have not recorded. They have recorded that of a serving holder.
      return getKind() == Kind.OUTGOING || copy.isServing() ? targetLink : null;
    }
    PeerLink link = isMember() ? copy.findLink(copyIndex) : null;
    return link != null && link.nodeId == nodeId ? link : null;
  }

  /** Applies the metadata. {@code nodeIds} is the shard's placement. */
  void assign(Assignment next, List<Integer> nodeIds, int localNodeId) {
    Assignment previous = assignment;
    assignment = next;
    Move move = next.move();
    boolean isTarget = move != null && move.targetNodeId() == localNodeId;
    hasSource = isTarget && !next.isSourceLost();
    hasTarget = move != null && !isTarget && (!move.isCutOver() || next.kind() == Kind.OUTGOING);
    if (move != null) {
      sourceLink.nodeId = move.sourceNodeId();
      targetLink.nodeId = move.targetNodeId();
    }
    pulledLinks = new ArrayList<>();
    copy.links.forEach(link -> link.nodeId = nodeIds.get(link.peerIndex));
    if (next.kind() != Kind.OUTGOING) {
      pulledLinks.addAll(copy.links);
    }
    if (hasSource) {
      pulledLinks.add(sourceLink);
    }
    isHandoverUnstarted |=
        previous.kind() == Kind.HOLDER && next.kind() == Kind.OUTGOING && !copy.isRecovering();
    if (!next.equals(previous)) {
      copy.recordChange();
    }
    if (next.generation() != previous.generation()) {
      pulledLinks.forEach(PeerLink::voidRound);
      copy.restartRecoveryPhases();
    }
    if (!hasTarget) {
      releaseTargetCheckpoint(move);
    }
    if (previous.kind() == Kind.INCOMING && next.kind() == Kind.HOLDER) {
      copy.startRecovery();
    }
    if (isTarget && next.isSourceLost() && awaitsHandover(sourceLink) && copy.isRecovering()) {
      copy.recordLoss();
    }
    if (next.kind() == Kind.HOLDER
        && copy.isRecovering()
        && copy.isActive()
        && pulledLinks.stream().noneMatch(link -> link.isSyncRequired)) {
      // The recovery waited only for a source that is now lost, or whose move has ended.
      copy.releaseLink(sourceLink);
    }
    if (previous.kind() != next.kind() || copy.store.getAttribute(ATTRIBUTE) == null) {
      saveState();
    }
  }

  /** Stores the fields that change with the progress of a move. */
  void saveProgress() {
    if (hasSource) {
      saveState();
    }
  }

  public void setProvisionalIncarnation(int number) {
    if (provisionalIncarnation != number) {
      provisionalIncarnation = number;
      saveState();
    }
  }

  /** The target takes over its position's checkpoint, which spares it a second registry merge. */
  private void releaseTargetCheckpoint(@Nullable Move move) {
    PurgeLog log = copy.store.getPurgeLog();
    PurgeCheckpoint checkpoint = log.findCheckpoint(TARGET_CONSUMER);
    if (checkpoint != null) {
      PeerLink link = move != null ? copy.findLink(move.copyIndex()) : null;
      if (link != null && !checkpoint.isExpired()) {
        log.registerCheckpoint(link.consumer, checkpoint.sequence());
      }
      log.removeCheckpoint(TARGET_CONSUMER);
    }
  }

  private boolean isMoveOfThisCopy() {
    Move move = assignment.move();
    return move != null && move.copyIndex() == assignment.copyIndex();
  }

  private void saveState() {
    ByteBuf buffer = Unpooled.buffer().writeByte(getKind().name().charAt(0));
    sourceLink.write(buffer.writeByte(assignment.copyIndex()).writeInt(provisionalIncarnation));
    if (isHandoverUnstarted) {
      buffer.writeBoolean(true);
    }
    copy.store.setAttribute(ATTRIBUTE, ByteBufUtil.getBytes(buffer));
  }

  private static Kind readKind(byte[] saved) {
    return switch (saved[0]) {
      case 'H' -> Kind.HOLDER;
      case 'I' -> Kind.INCOMING;
      case 'O' -> Kind.OUTGOING;
      default -> throw new IllegalArgumentException("unknown copy role " + saved[0]);
    };
  }
}
