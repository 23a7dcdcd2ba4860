package io.purgedb.simulator.mutation;

import io.purgedb.simulator.mutation.RemovedRule.Patch;
import java.util.List;

/** The mutations of the conditions under which a write is compressed once, and not read back. */
final class BatchPathMutations {
  static final List<SourceMutation> MUTATIONS =
      List.of(
          new SourceMutation(
              "COMPRESSED_PROPOSAL_AT_LEVEL_6",
              "BatchPathTest#proposalAtThePreviousFeatureLevelHasTheBody",
              new Patch(
                  "replication/quorum/Proposal", "return context.hasLevel7()", "return true")),
          new SourceMutation(
              "PAYLOAD_OF_ANOTHER_DOCUMENT",
              "BatchPathTest#copyStoresNoSuggestedPayloadOfAnotherDocument",
              new Patch(
                  "storage/state/PayloadCompression",
                  "|| !Arrays.equals(",
                  "|| false && Arrays.equals(")),
          new SourceMutation(
              "WRITTEN_DOCUMENT_OF_ANOTHER_SEQUENCE",
              "BatchPathTest#indexesFollowBulkWritesPurgesAndCrashes",
              new Patch(
                  "index/feed/WrittenDocuments",
                  "documentsBySequence.get(sequence)",
                  "documentsBySequence.get(sequence - 1)")));

  private BatchPathMutations() {}
}
