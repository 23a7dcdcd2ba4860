package io.purgedb.simulator.mutation;

import io.purgedb.simulator.mutation.RemovedRule.Patch;
import java.util.List;

/** The mutations of the conditions under which an index takes the segment of another copy. */
final class SegmentMutations {
  private static final String EXPORT = "index/segment/SegmentExport";
  private static final String IMPORT = "index/segment/SegmentImport";
  private static final String MEMBER = "index/segment/IndexMember";
  private static final String SENDER = "index/SegmentSender";

  static final List<SourceMutation> MUTATIONS =
      List.of(
          new SourceMutation(
              "SEGMENT_HAS_UNSELECTED_DOCUMENT",
              "SegmentTransferTest#sourceSendsNoTermOfADocumentThatTheTargetHasPurged",
              new Patch(
                  EXPORT,
                  "Arrays.fill(targetOrdinals, NOT_SELECTED);",
                  "Arrays.setAll(targetOrdinals, ordinal -> ordinal);")),
          new SourceMutation(
              "SEGMENT_IGNORES_DIGEST",
              "SegmentTransferTest#sourceSendsNoTermOfAnIdThatTheTargetHasRecreated",
              new Patch(EXPORT, "copy.getDigest(ordinal) != digest", "false")),
          new SourceMutation(
              "SEGMENT_HAS_SUPERSEDED_DOCUMENT",
              "SegmentTransferTest#sourceSendsNoSupersededTerm",
              new Patch(EXPORT, "Bitmaps.isSet(segmentLiveBits, number)", "true")),
          new SourceMutation(
              "SEGMENT_LAGS_BEHIND_DIGEST",
              "SegmentTransferTest#sourceSendsNoStateThatItHasYetToIndex",
              new Patch(EXPORT, "copy.getUpdateSequence(ordinal) > indexedSequence", "false")),
          new SourceMutation(
              "IMPORT_HIDES_LATER_CHANGE",
              "SegmentTransferTest#changeDuringTheTransferReplacesTheImportedState",
              new Patch(MEMBER, "copy.getUpdateSequence(ordinal) <= importedSequence", "true")),
          new SourceMutation(
              "IMPORT_CLAIMS_LATER_PURGES",
              "SegmentTransferTest#purgeDuringTheTransferIsErasedByTheDeadline",
              new Patch(
                  MEMBER,
                  "updateSequence, position.purgeSequence());",
                  "updateSequence, Long.MAX_VALUE);")),
          new SourceMutation(
              "ERASURE_IGNORES_IMPORT",
              "SegmentTransferTest#erasurePassAwaitsThePartialSegmentOfADroppedCopy",
              new Patch(
                  "index/segment/SegmentFiles",
                  "trackIn(unlistedFileTasks, installation)",
                  "installation")),
          new SourceMutation(
              "EXPORT_NEVER_EXPIRES",
              "SegmentTransferTest#erasurePassesEndAlthoughTheTransferDoesNot",
              new Patch(SENDER, "remainingNanos > 0", "(remainingNanos = 1_000_000_000) > 0")),
          new SourceMutation(
              "IMPORT_KEEPS_STALE_DOCUMENT",
              "SegmentTransferTest#importReplacesTheStatesThatTheTargetHadIndexed",
              new Patch(IMPORT, "= changes.staleOrdinals;", "= IntList.of();")),
          new SourceMutation(
              "SEGMENT_HAS_ABORTED_DOCUMENT",
              "SegmentTransferTest#sourceSendsNoViewWhoseMapFunctionWasAborted",
              new Patch(EXPORT, "build.hasPlaceholderTerm", "false")),
          new SourceMutation(
              "SEGMENT_OF_OTHER_TERM_VERSION",
              "SegmentTransferTest#sourceWithAnotherTermVersionSendsNoSegment",
              new Patch(SENDER, "analyzer.getTermVersion() != request.termVersion()", "false")));

  private SegmentMutations() {}
}
