package io.purgedb.http;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A JSON response that is rendered batch by batch, each only when the client can take it. */
public final class RowStream implements BodySource {
  /** Renders one response. */
  public interface BatchRenderer {
    /** Appends the next batch, which may be empty, and returns whether the JSON text is whole. */
    CompletableFuture<Boolean> renderBatch(JsonWriter writer);
  }

  private final BatchRenderer renderer;
  private final JsonWriter writer = new JsonWriter(1024);
  private boolean isComplete;
  private volatile boolean isClosed;
  private @Nullable RequestResources resources;

  public RowStream(BatchRenderer renderer) {
    this.renderer = renderer;
  }

  /** Renders the first batch, so that its failure sets the status and a short body has a length. */
  public static CompletableFuture<Response> createResponse(BatchRenderer renderer) {
    RowStream stream = new RowStream(renderer);
    return renderer
        .renderBatch(stream.writer)
        .thenApply(
            isComplete ->
                isComplete
                    ? Response.createJson(200, stream.writer)
                    : Response.createStream(200, Response.JSON_CONTENT_TYPE, stream));
  }

  /** Makes the stream yield to other requests between batches, and fail once it is cancelled. */
  void setResources(RequestResources requestResources) {
    resources = requestResources;
  }

  @Override
  public CompletableFuture<byte[]> readChunk() {
    if (writer.getSizeBytes() > 0 || isComplete || isClosed) {
      return CompletableFuture.completedFuture(writer.takeBytes());
    }
    if (resources != null) {
      resources.checkNotCancelled();
    }
    return renderer
        .renderBatch(writer)
        .thenCompose(
            isLastBatch -> {
              if (isLastBatch) {
                isComplete = true;
                writer.endLine();
              }
              return resources == null || writer.getSizeBytes() > 0
                  ? readChunk()
                  : resources.awaitNextScanBatch().thenCompose(_ -> readChunk());
            });
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
