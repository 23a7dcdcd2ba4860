package io.purgedb.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Mutation;
import io.purgedb.model.Revision;
import io.purgedb.model.ShardSplit;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DocumentUploaderTest {
  private static final byte[] HASH_KEY = new byte[16];

  private final ArrayDeque<CompletableFuture<?>> pendingRequests = new ArrayDeque<>();
  private int maxPendingCount;

  /** Completes a request only when the uploader waits for it. */
  private final RestoreSink sink =
      new RestoreSink() {
        @Override
        public CompletableFuture<long[]> findNeededChunks(Document owner) {
          throw new AssertionError("no document has a chunk");
        }

        @Override
        public CompletableFuture<?> storeChunk(DocumentKey owner, byte[] bytes) {
          throw new AssertionError("no document has a chunk");
        }

        @Override
        public CompletableFuture<?> storeDocuments(List<Document> documents) {
          pendingRequests.add(new CompletableFuture<>());
          maxPendingCount = Math.max(maxPendingCount, pendingRequests.size());
          return pendingRequests.getLast();
        }

        @Override
        public Waiter getWaiter() {
          return _ -> pendingRequests.remove().complete(null);
        }
      };

  @ParameterizedTest
  @CsvSource({"100, 4", "3000000, 2", "8000000, 1"})
  void largeDocumentsReduceTheRequestsInFlight(int bodyBytes, int expectedCount) throws Exception {
    byte[] id = "record".getBytes(UTF_8);
    Document state =
        new Mutation.AddLeaf(
                id,
                List.of(new Revision(1, 1, 1)),
                0,
                new Content(false, new byte[bodyBytes], new byte[0]),
                10)
            .applyTo(Document.createAbsent(DocumentKey.compute(HASH_KEY, id)));
    DocumentUploader uploader =
        new DocumentUploader(sink, new ShardSplit(HASH_KEY, 1, 1), 4, _ -> {});

    for (int index = 0; index < 10; index++) {
      uploader.acceptFrame(new TransferFrame.States(List.of(state)));
    }

    assertThat(uploader.finishUpload()).isEqualTo(10);
    assertThat(pendingRequests).isEmpty();
    assertThat(maxPendingCount).isEqualTo(expectedCount);
  }
}
