package io.purgedb.repository;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.model.Covers;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.RuleId;
import io.purgedb.repository.KeyTable.Version;
import io.purgedb.repository.Manifest.KeptVersion;
import io.purgedb.rule.RuleSet;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiPredicate;

/**
 * Decides, by the operator's options, about the versions to which a purge only may apply, and
 * collects what one backup has purged and left unresolved. Thread-safe.
 */
public final class PurgeReport {
  /** The operator's options. */
  public record Decisions(
      Set<String> keepIds, boolean dropsUnresolved, boolean discardsForeignPurges) {}

  /** The backups that have one unreadable version. */
  public record Damage(int firstBackup, int endBackup) {}

  /** The content of a report, for {@link #addFindings}. */
  public record Findings(
      List<String> ambiguousIds,
      List<String> foreignIds,
      List<String> damageMessages,
      List<Damage> damagedVersions,
      List<KeptVersion> keptVersions,
      long purgedCount) {}

  private final Set<String> keepIds;
  private final boolean dropsUnresolved;
  private final boolean discardsForeignPurges;
  private final SortedSet<String> ambiguousIds = new TreeSet<>();
  private final SortedSet<String> foreignIds = new TreeSet<>();
  private final SortedSet<String> damageMessages = new TreeSet<>();
  private final List<Damage> damagedVersions = new ArrayList<>();
  private final Set<KeptVersion> keptVersions = new LinkedHashSet<>();
  private BiPredicate<Document, Covers> isErasedByOrder = (_, _) -> false;
  private long purgedCount;

  public PurgeReport(Decisions decisions) {
    keepIds = decisions.keepIds;
    dropsUnresolved = decisions.dropsUnresolved;
    discardsForeignPurges = decisions.discardsForeignPurges;
  }

  /** Sets the erasure orders, whose standing targets and earlier matches no option can keep. */
  public synchronized void setOrders(Set<RuleId> standingOrderIds, RuleSet rules) {
    isErasedByOrder =
        (state, covers) ->
            covers.orderIds().stream().anyMatch(standingOrderIds::contains)
                || state.leaves().stream()
                    .anyMatch(leaf -> rules.violatesAppliedOrder(state, leaf, covers));
  }

  public synchronized Findings getFindings() {
    return new Findings(
        listAmbiguousIds(),
        listForeignIds(),
        listDamageMessages(),
        List.copyOf(damagedVersions),
        List.copyOf(keptVersions),
        purgedCount);
  }

  /** Adds the report of one shard. */
  public synchronized void addFindings(Findings findings) {
    ambiguousIds.addAll(findings.ambiguousIds);
    foreignIds.addAll(findings.foreignIds);
    damageMessages.addAll(findings.damageMessages);
    damagedVersions.addAll(findings.damagedVersions);
    keptVersions.addAll(findings.keptVersions);
    purgedCount += findings.purgedCount;
  }

  /** Adds the decisions of earlier backups. */
  public synchronized void addKeptVersions(List<KeptVersion> decisions) {
    keptVersions.addAll(decisions);
  }

  /** Returns the decisions for the versions of {@code oldestBackupNumber} and later backups. */
  public synchronized List<KeptVersion> listKeptVersions(int oldestBackupNumber) {
    return keptVersions.stream().filter(kept -> kept.endBackup() > oldestBackupNumber).toList();
  }

  /** Returns the number of versions whose keys the new tables lack because of purges. */
  public synchronized long getPurgedCount() {
    return purgedCount;
  }

  /** Returns the documents with a retained earlier version to which a purge may apply. */
  public synchronized List<String> listAmbiguousIds() {
    return List.copyOf(ambiguousIds);
  }

  /** Returns the documents that the source serves, although the repository has their purge. */
  public synchronized List<String> listForeignIds() {
    return List.copyOf(foreignIds);
  }

  public synchronized List<String> listDamageMessages() {
    return List.copyOf(damageMessages);
  }

  /** Returns the number of versions of a backup that had to be tested, and were unreadable. */
  public synchronized long countDamagedVersions(int backupNumber) {
    return damagedVersions.stream()
        .filter(damage -> damage.firstBackup <= backupNumber && backupNumber < damage.endBackup)
        .count();
  }

  public synchronized boolean hasUnresolvedVersions() {
    return !ambiguousIds.isEmpty()
        || !foreignIds.isEmpty()
        || !damagedVersions.stream().allMatch(this::isDropped);
  }

  synchronized void addPurgedVersion() {
    purgedCount++;
  }

  /** Returns whether the leaves of {@code state} that {@code covers} may purge are destroyed. */
  synchronized boolean resolveAmbiguity(Version version, Document state, Covers covers) {
    if (isErasedByOrder.test(state, covers)) {
      return true;
    }
    String id = new String(state.id(), UTF_8);
    KeptVersion decision = new KeptVersion(computeDigest(state.key(), covers), version.endBackup());
    if (keepIds.contains(id) || keptVersions.contains(decision)) {
      keptVersions.add(decision);
      return false;
    }
    if (!dropsUnresolved) {
      ambiguousIds.add(id);
    }
    return dropsUnresolved;
  }

  /** Uses only {@link DocumentKey#low}, which no reshard changes. */
  private static long computeDigest(DocumentKey key, Covers covers) {
    ByteBuf buffer = Unpooled.buffer().writeLong(key.low());
    DocumentCodec.writeCovers(buffer, covers);
    return DocumentKey.compute(new byte[0], ByteBufUtil.getBytes(buffer)).low();
  }

  /** Returns whether the repository forgets the purges of {@code state} that its source lacks. */
  synchronized boolean resolveForeignPurge(Document state) {
    if (!discardsForeignPurges) {
      foreignIds.add(new String(state.id(), UTF_8));
    }
    return discardsForeignPurges;
  }

  /** Returns whether the unreadable {@code version} is destroyed. */
  synchronized boolean resolveDamage(Version version, DamagedObjectException damage) {
    damagedVersions.add(new Damage(version.firstBackup(), version.endBackup()));
    damageMessages.add(String.valueOf(damage.getMessage()));
    return isDropped(damagedVersions.getLast());
  }

  /** Later backups would silently lack a current version. */
  private boolean isDropped(Damage damage) {
    return dropsUnresolved && damage.endBackup != Version.NO_END;
  }
}
