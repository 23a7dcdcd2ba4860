package io.purgedb.replication.copy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.Encoding;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.rule.FieldSet;
import io.purgedb.rule.IncomingRevision;
import io.purgedb.rule.Term;
import io.purgedb.rule.TermCondition;
import io.purgedb.rule.TermScanner;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets an order find the superseded matches of one copy without reading its files.
 *
 * <p>A change that removes a value of a <em>tracked</em> field erases the earlier records of its
 * document. The field is <em>complete</em> once the files from before its tracking are rewritten. A
 * record then has a value of it only if the current state of its document has that value too, or if
 * the eraser is about to overwrite the record. An index file may also have the {@link
 * RemovedTerms}.
 */
public final class FieldHistory {
  /** The id in a purge record that only erases the superseded revisions of its document. */
  static final byte[] RECORD_ID = HiddenIds.createId("history");

  /**
   * Holds the copy's integrity id, the paths and the names of the tracked fields, and the complete
   * paths.
   */
  private static final String ATTRIBUTE = "field_history";

  /** Every target of an order counts as having lost the term with this key. */
  private static final long TARGET_KEY = 0;

  private final ShardStore store;
  private final TermScanner scanner;
  private final RemovedTerms removedTerms;
  private final Set<Long> completePaths = new TreeSet<>();

  /** For each tracked path, an update sequence since which its tracking was not interrupted. */
  private final Map<Long, Long> startSequencesByPath = new TreeMap<>();

  private FieldSet trackedFields = FieldSet.EMPTY;

  private long integrityId;

  FieldHistory(ShardStore store, TermScanner scanner) {
    this.store = store;
    this.scanner = scanner;
    removedTerms = new RemovedTerms(store);
    byte[] saved = store.getAttribute(ATTRIBUTE);
    if (saved != null) {
      ByteBuf buffer = Unpooled.wrappedBuffer(saved);
      integrityId = buffer.readLong();
      setTrackedFields(
          new FieldSet(
              Encoding.readList(buffer, ByteBuf::readLong),
              Encoding.readList(buffer, ByteBuf::readLong)));
      completePaths.addAll(Encoding.readList(buffer, ByteBuf::readLong));
    }
  }

  /** Returns the terms of tracked fields that {@code previous} has and {@code next} lacks. */
  Set<Term> findRemovedTerms(Document previous, Document next) {
    if (trackedFields.pathHashes().isEmpty()
        || previous.leaves().isEmpty()
        || !IncomingRevision.isSelectable(previous.id())) {
      scanner.clearCache();
      return Set.of();
    }
    Map<Revision, Content> nextContents = HashMap.newHashMap(next.leaves().size());
    next.leaves().forEach(leaf -> nextContents.put(leaf.revision(), leaf.content()));
    Set<Term> terms = new LinkedHashSet<>(2);
    for (Leaf leaf : previous.leaves()) {
      if (!leaf.content().equals(nextContents.get(leaf.revision()))) {
        scanner.visitTerms(new IncomingRevision(previous, leaf), terms::add);
      }
    }
    terms.removeIf(term -> !trackedFields.containsPath(term.pathHash()));
    for (int index = 0; index < next.leaves().size() && !terms.isEmpty(); index++) {
      scanner.visitCachedTerms(new IncomingRevision(next, next.leaves().get(index)), terms::remove);
    }
    scanner.clearCache();
    return terms;
  }

  /** Follows the replacement of {@code previous} by {@code next}, which removed {@code terms}. */
  void recordChange(Document previous, Document next, Set<Term> terms, boolean erasesHistory) {
    if (next.covers().orderIds().size() > previous.covers().orderIds().size()) {
      removedTerms.addEntry(TARGET_KEY, store.findOrdinal(next.key()));
    }
    if (erasesHistory) {
      terms.forEach(
          term -> removedTerms.addEntry(term.computeKey(), store.findOrdinal(next.key())));
    } else if (!terms.isEmpty()) {
      setTrackedFields(
          trackedFields.retainPaths(
              path -> terms.stream().noneMatch(term -> term.pathHash() == path)));
      saveState();
    }
  }

  /** Damage may have removed the record that ended a field's tracking. */
  public boolean isComplete(long pathHash) {
    return integrityId == store.getIntegrityId() && completePaths.contains(pathHash);
  }

  /**
   * Returns the action to run once no log or index file has a revision that was superseded before
   * the call.
   */
  public Runnable startTracking(FieldSet fields) {
    if (fields.pathHashes().stream().allMatch(this::isComplete)) {
      return () -> {};
    }
    if (integrityId != store.getIntegrityId()) {
      integrityId = store.getIntegrityId();
      setTrackedFields(FieldSet.EMPTY);
    }
    setTrackedFields(trackedFields.unionWith(fields));
    saveState();
    Map<Long, Long> initialSequences = Map.copyOf(startSequencesByPath);
    return () -> {
      startSequencesByPath.entrySet().stream()
          .filter(initialSequences.entrySet()::contains)
          .forEach(entry -> completePaths.add(entry.getKey()));
      saveState();
    };
  }

  /**
   * Returns the action to run once no index file has a revision that was removed before the call.
   */
  public Runnable startIndexRewrite() {
    long sequence = store.getUpdateSequence();
    return () -> removedTerms.markErased(sequence);
  }

  /**
   * Returns the ordinals under which an index file may have the target of an order, or a removed
   * term of {@code condition} in a complete field. Returns null if they are unknown.
   */
  public @Nullable IntSet findUnerasedOrdinals(TermCondition condition) {
    return removedTerms.findOrdinals(
        LongStream.concat(
            LongStream.of(TARGET_KEY), condition.streamTerms().mapToLong(Term::computeKey)));
  }

  /** A copy without any document needs no rewrite to make {@code fields} complete. */
  public void trackIfEmpty(FieldSet fields) {
    if (store.getUpdateSequence() == 0) {
      startTracking(fields).run();
    }
  }

  private void setTrackedFields(FieldSet fields) {
    trackedFields = fields;
    scanner.addFields(fields);
    completePaths.retainAll(fields.pathHashes());
    startSequencesByPath.keySet().retainAll(fields.pathHashes());
    fields
        .pathHashes()
        .forEach(path -> startSequencesByPath.putIfAbsent(path, store.getUpdateSequence()));
  }

  private void saveState() {
    ByteBuf buffer = Unpooled.buffer().writeLong(integrityId);
    Stream.of(trackedFields.pathHashes(), trackedFields.namePrefixes(), completePaths)
        .forEach(values -> Encoding.writeList(buffer, values, ByteBuf::writeLong));
    store.setAttribute(ATTRIBUTE, ByteBufUtil.getBytes(buffer));
  }
}
