package io.purgedb.replication.quorum;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Leaf;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.quorum.QuorumProtocol.Detail;
import io.purgedb.replication.quorum.QuorumProtocol.ReadRequest;
import io.purgedb.replication.quorum.QuorumProtocol.ReadResponse;
import io.purgedb.runtime.Futures;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs a revision whose content differs between copies under an equal digest, as it could before
 * leaves had a {@link Leaf#contentStamp}. A saved body is on two copies. One of them stamps it, and
 * anti-entropy then replaces the third.
 */
public final class ContentRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(ContentRepair.class);

  /** Wins only over content without a stamp. */
  private static final long REPAIR_STAMP = 1;

  private final QuorumContext context;
  private final CopyWriter writer;

  public ContentRepair(QuorumContext context, CopyWriter writer) {
    this.context = context;
    this.writer = writer;
  }

  /** Stamps the leaves of {@code key} whose content {@code copy} shares with one of two peers. */
  public CompletableFuture<Void> repairContent(ShardCopy copy, DocumentKey key) {
    ReadRequest request =
        new ReadRequest(
            copy.getShard(),
            key,
            Detail.LEAVES,
            /* acceptsPriorState= */ false,
            ReadRequest.ANY_DIGEST);
    return Futures.collectAll(
            copy.links.stream()
                .map(
                    link ->
                        context
                            .rpc()
                            .call(
                                link.getNodeId(),
                                QuorumProtocol.READ,
                                request,
                                QuorumProtocol.TIMEOUT_NANOS))
                .toList())
        .thenCompose(responses -> stampLeaves(copy, key, responses));
  }

  private CompletableFuture<Void> stampLeaves(
      ShardCopy copy, DocumentKey key, List<ReadResponse> responses) {
    return copy.store
        .load(key, true)
        .thenCompose(
            current -> {
              if (!copy.isServing()
                  || responses.size() != 2
                  || responses.stream()
                      .anyMatch(each -> each.digest() != current.computeDigest())) {
                return completedFuture(null);
              }
              Document next = current;
              for (Leaf leaf : current.leaves()) {
                if (leaf.contentStamp() == 0
                    && hasContent(responses.getFirst(), leaf)
                        != hasContent(responses.getLast(), leaf)) {
                  next = next.withContentStamp(leaf.revision(), REPAIR_STAMP);
                }
              }
              if (next.computeDigest() == current.computeDigest()) {
                return completedFuture(null);
              }
              CompletableFuture<Void> allocation = writer.allocateMissingSpace(current, next);
              if (allocation != null) {
                return allocation.thenCompose(_ -> stampLeaves(copy, key, responses));
              }
              LOGGER.warn("Replacing a body that differs on one copy of shard {}", copy.getShard());
              writer.putRaisedStamp(copy, current, next);
              return copy.store.awaitSync(key);
            });
  }

  private static boolean hasContent(ReadResponse response, Leaf leaf) {
    Document document = response.document();
    Leaf twin = document == null ? null : document.findLeaf(leaf.revision());
    Content content = leaf.content();
    return twin != null
        && twin.isDeleted() == content.isDeleted()
        && Arrays.equals(twin.content().body(), content.body())
        && Arrays.equals(twin.content().attachments(), content.attachments());
  }
}
