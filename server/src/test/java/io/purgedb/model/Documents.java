package io.purgedb.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;

/** Builds states of one document for the model tests. */
final class Documents {
  static final byte[] ID = "patient".getBytes(UTF_8);
  static final Document ABSENT = Document.createAbsent(DocumentKey.compute(new byte[16], ID));
  static final int REVS_LIMIT = 1000;

  private Documents() {}

  static Content createContent(int value) {
    return new Content(false, ("{\"value\":" + value + "}").getBytes(UTF_8), new byte[0]);
  }

  static Revision createRevision(int generation, long hash) {
    return new Revision(generation, hash, hash);
  }

  static Edit.Update createUpdate(Revision parent, int value) {
    return new Edit.Update(ID, parent, createContent(value));
  }

  static Edit createReplicate(Revision... path) {
    return new Edit.Replicate(ID, List.of(path), createContent(0));
  }

  static Edit createPurge(Revision... revisions) {
    return new Edit.Purge(ID, List.of(revisions));
  }

  static Document applyEdits(Document document, Edit... edits) {
    Document result = document;
    for (Edit edit : edits) {
      result = applyEdit(result, edit, REVS_LIMIT);
    }
    return result;
  }

  static Document applyEdit(Document document, Edit edit, int revsLimit) {
    Document next = applyMutation(document, edit, revsLimit);
    return edit instanceof Edit.Purge purge
        ? next.applyCovers(PurgeRules.computeSecondPhase(next, purge))
        : next;
  }

  /** Applies only the first phase of a purge. */
  static Document applyMutation(Document document, Edit edit, int revsLimit) {
    return ((Verdict.Admitted) EditRules.evaluate(document, edit, revsLimit))
        .mutation()
        .applyTo(document);
  }

  /** Updates the winner, or creates the document, {@code count} times. */
  static Document updateWinner(Document document, int count, int revsLimit) {
    Document result = document;
    for (int index = 0; index < count; index++) {
      result = applyEdit(result, createUpdate(getWinningRevision(result), index), revsLimit);
    }
    return result;
  }

  static Revision getWinningRevision(Document document) {
    return document.leaves().isEmpty() ? null : document.getWinner().revision();
  }

  static List<Revision> getLeafRevisions(Document document) {
    return document.leaves().stream().map(Leaf::revision).toList();
  }

  static byte[] encodeDocument(Document document) {
    ByteBuf buffer = Unpooled.buffer();
    DocumentCodec.writeDocument(buffer, document);
    return ByteBufUtil.getBytes(buffer);
  }

  static Document recodeDocument(Document document) {
    return DocumentCodec.readDocument(
        Unpooled.wrappedBuffer(encodeDocument(document)), document.key());
  }

  static RestoreMerge restoreBackup(Document entry, Document backup) {
    return RestoreMerge.mergeStates(entry, backup);
  }

  /** Returns {@code document} as format 4 stored it, with {@code fenceRuns} in each leaf. */
  static Document toLegacyLeaves(Document document, int... fenceRuns) {
    List<Leaf> leaves = new ArrayList<>(document.leaves());
    leaves.replaceAll(
        leaf -> leaf.withLineage(Lineage.LEGACY).withFences(new FenceHistory(fenceRuns)));
    return document.withLeaves(leaves);
  }

  /** Returns {@code document} as storage loads it when the full history is not requested. */
  static Document unloadArchives(Document document) {
    List<Leaf> leaves = document.leaves().stream().map(Documents::unloadArchive).toList();
    return new Document(
        document.key(),
        document.id(),
        leaves,
        document.covers(),
        document.version(),
        document.stemVersion());
  }

  private static Leaf unloadArchive(Leaf leaf) {
    Archive archive = leaf.archive();
    return archive.revisionCount() == 0
        ? leaf
        : leaf.withArchive(
            new Archive(archive.id(), archive.version(), archive.revisionCount(), null));
  }
}
