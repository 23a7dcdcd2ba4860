package io.purgedb.coordinator.feed;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.purgedb.admin.AdminJson;
import io.purgedb.model.ShardId;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.WorkerRouting;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The messages between the coordinator of a feed request and the workers that hold its copies. */
final class FeedProtocol {
  /**
   * The copy with {@code copyIndex} of a shard, and a purge sequence of that copy.
   *
   * @param committed what a commit stores
   */
  record Position(
      int shard,
      int copyIndex,
      long sequence,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable CommittedCursor committed) {}

  /** {@code maxCount} bounds the records that a read examines in each shard. */
  record Request(
      long databaseId, Registration registration, List<Position> positions, int maxCount) {}

  enum Status {
    OK,
    /** The copy cannot answer now. */
    UNAVAILABLE,
    /** The copy lacks records after the position, or did not issue it. */
    GONE,
    /** The checkpoint expired on this copy. */
    EXPIRED
  }

  /**
   * The answer of one copy.
   *
   * @param sequence the position after {@code ids}; for a commit, where a new consumer starts
   * @param lacksIds whether a record had no id
   * @param peerCursors if {@code isAtHead}, how far the copy had applied the log of each copy index
   * @param incarnations if the status is OK, the latest that the copy knew of each copy index
   * @param committed if the status is GONE, the one that the copy stores
   */
  record Page(
      Status status,
      List<String> ids,
      long sequence,
      boolean lacksIds,
      boolean isAtHead,
      List<Long> peerCursors,
      List<Integer> incarnations,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable CommittedCursor committed) {
    static final Page UNAVAILABLE = createEmpty(Status.UNAVAILABLE, 0, List.of());
    static final Page EXPIRED = createEmpty(Status.EXPIRED, 0, List.of());

    static Page createGone(@Nullable CommittedCursor committed) {
      return new Page(Status.GONE, List.of(), 0, false, false, List.of(), List.of(), committed);
    }

    static Page createEmpty(Status status, long sequence, List<Integer> incarnations) {
      return new Page(status, List.of(), sequence, false, false, List.of(), incarnations, null);
    }
  }

  /** One page for each position of the request. */
  record Response(List<Page> pages) {}

  static final Method<Request, Response> READ =
      AdminJson.createMethod(MethodId.READ_PURGE_FEED, Request.class, Response.class)
          .withRouting(FeedProtocol::routeRequest);

  /** Advances live checkpoints durably. */
  static final Method<Request, Response> COMMIT =
      AdminJson.createMethod(MethodId.COMMIT_CONSUMER, Request.class, Response.class)
          .withRouting(FeedProtocol::routeRequest);

  /** Makes expired checkpoints live again, for a consumer that is live on the other copies. */
  static final Method<Request, Response> RENEW =
      AdminJson.createMethod(MethodId.RENEW_CONSUMER, Request.class, Response.class)
          .withRouting(FeedProtocol::routeRequest);

  private FeedProtocol() {}

  private static CompletableFuture<Response> routeRequest(
      Request request, WorkerRouting.Workers<Request, Response> workers) {
    Function<Position, ShardId> getShard =
        position -> new ShardId(request.databaseId(), position.shard());
    return workers
        .callOwners(
            request.positions(),
            getShard,
            positions ->
                new Request(
                    request.databaseId(), request.registration(), positions, request.maxCount()))
        .thenApply(
            responses ->
                new Response(
                    workers.orderResults(
                        request.positions(), getShard, responses, Response::pages)));
  }
}
