package io.purgedb.http;

import io.purgedb.runtime.scheduler.ConcurrencyLimit;
import org.jspecify.annotations.Nullable;

/** Counts one request in its concurrency limit and in the metrics, at most once in each. */
final class RequestAccounting {
  private final RequestObserver observer;
  private final long startNanos;

  /** Counts the request from the end of its body to the start of its response, or to its feed. */
  private @Nullable ConcurrencyLimit limit;

  private long limitStartNanos;

  /** The status of the response until the observer has been told of it, and otherwise 0. */
  private int unreportedStatus;

  RequestAccounting(RequestObserver observer, long arrivalNanos) {
    startNanos = arrivalNanos;
    this.observer = observer;
  }

  void enterLimit(ConcurrencyLimit newLimit) {
    limit = newLimit;
    limitStartNanos = System.nanoTime();
    newLimit.startRequest(limitStartNanos);
  }

  void leaveLimit() {
    if (limit != null) {
      limit.finishRequest(limitStartNanos);
      limit = null;
    }
  }

  void startResponse(@Nullable Route route, Response response) {
    unreportedStatus = response.status;
    if (response.status == 503 && limit != null) {
      limit.cancelRequest();
      limit = null;
    } else if (response.source != null && response.source.isFeed()) {
      leaveLimit();
      reportResponse(route);
    }
  }

  void reportResponse(@Nullable Route route) {
    if (unreportedStatus != 0) {
      observer.observeResponse(route, unreportedStatus, System.nanoTime() - startNanos);
      unreportedStatus = 0;
    }
  }
}
