package io.purgedb.system.history;

import io.purgedb.system.harness.Reply;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * One request and its response, as one line of a history file.
 *
 * @param finalRound 0 under load, and otherwise the number of the round of final reads
 * @param startMicros taken before the request is sent, on the recorder's monotonic clock
 * @param ids the documents that the request names, or that are in the range of the query; or the
 *     user that it concerns
 */
public record RecordedExchange(
    Kind kind,
    int clientIndex,
    int finalRound,
    long startMicros,
    long endMicros,
    String url,
    List<String> ids,
    String method,
    String path,
    JsonNode request,
    int status,
    JsonNode response) {

  /** The form of a request, with the statuses below 500 that the API permits for it. */
  public enum Kind {
    /** {@code PUT} of a document. Its member {@code write} is unique. */
    PUT(201, 403, 409, 412),
    /** One of several simultaneous updates of one revision, while the cluster is healthy. */
    RACING_PUT(201, 409),
    DELETE(200, 403, 404, 409),
    BULK_DOCS(201),
    /** {@code new_edits=false} with a new sibling or child of a revision that was read. */
    CONFLICT(201),
    /** {@code new_edits=false} with a revision that was read, as a replicator sends it. */
    REPLAY(201),
    PURGE(201),
    /** {@code _purge_diff} of a revision that was read, as a device sends it. */
    PURGE_DIFF(200),
    /** {@code GET} of a document with its history and all of its leaves. */
    READ(200, 404),
    READ_REVISION(200, 404),
    /** {@code open_revs=all}. */
    OPEN_REVS(200, 404),
    /** {@code _bulk_get} of all leaves of the {@code ids}. */
    BULK_GET(200),
    /** A download of an {@link GeneratedAttachment} that a read had shown in that revision. */
    ATTACHMENT(200, 404),
    ALL_DOCS(200),
    /** {@code _find} of a value that every revision of the {@code ids} has, with a JSON index. */
    FIND_INDEXED(200),
    /** {@code _find} of the range of the {@code ids}. */
    FIND_RANGE(200),
    /**
     * The rows of a view, whose values have the id, revision and write of each of the {@code ids}.
     */
    VIEW_ROWS(200),
    /** The reduction that concatenates the values of {@link #VIEW_ROWS}. */
    VIEW_REDUCTION(200),
    /** A search for a term that every revision of the {@code ids} has. */
    SEARCH_GROUP(200),
    /** A search for the term that is unique to one write. */
    SEARCH_WRITE(200),
    /** The next page of a client's change feed, with all leaves. */
    CHANGES(200),
    LONGPOLL(200),
    /** The lines of a continuous feed, recorded in the form of a page. */
    CONTINUOUS(200),
    DATABASE_INFO(200),
    /** {@code GET} of the partition that consists of the {@code ids}. */
    PARTITION_INFO(200),
    ERASURE_ORDER(202),
    /** An erasure order for one value of the member {@code subject}. */
    SELECTOR_ORDER(202, 400),
    RECEIPT(200),
    ORDER_RELEASE(200, 409),
    /** The search for an order with an unknown outcome, by its reference. */
    ORDER_LIST(200),

    /** {@code GET /_receipt_key}. */
    RECEIPT_KEY(200),

    /** {@code GET /_session} as the user who submits the orders. */
    SESSION(200),

    /** {@code GET /{db}/_routing}. */
    ROUTING_TABLE(200),
    FEED_REGISTER(201, 412),
    FEED_UNREGISTER(200, 404),
    /** The next batch of the purge feed. */
    FEED_READ(200, 404, 410),
    FEED_COMMIT(200, 404, 410),
    /** Creates or removes a user or a database for {@link #GRANT}. */
    ACCESS_SETUP(200, 201, 404, 412),
    /** Lets the user in {@code ids} read a database. */
    GRANT(200, 201),
    /** Changes {@code _security} or the user's document, or deletes the database. */
    REVOKE(200, 201, 404, 409),
    /** A request as the user in {@code ids}, which needs the rights of a member. */
    USER_READ(200, 401, 403, 404),
    /** A request of a partition's user to the whole database, or to another partition. */
    FOREIGN_PATH(403),
    /** A request of a partition's user to that partition, for an id of another. */
    FOREIGN_ID(200, 201, 400, 403, 404),
    /** {@code GET /_up}. */
    HEALTH(200),
    /** {@code GET /_cluster/status}, reduced to {@code is_converged}. */
    CLUSTER_STATUS(200),
    SAFE_TO_STOP(200),
    /** Not a request: the {@link NodeState} in the response held from the start to the end. */
    NODE_STATE(200),
    /** Not a request: the node was removed or declared lost. */
    NODE_FENCE(200),
    /** Not a request: the data directory of a node was deleted. */
    DISK_WIPE(200),
    /** Not a request: the members {@code write} of the bodies in the files of a node. */
    FILE_SEARCH(200),
    /** Not a request: an old copy of its data directory replaced that of a node. */
    DISK_ROLLBACK(200);

    @SuppressWarnings("ImmutableEnumChecker") // Never modified or exposed.
    private final int[] statuses;

    Kind(int... statuses) {
      this.statuses = statuses;
    }

    public boolean isChangeFeed() {
      return this == CHANGES || this == LONGPOLL || this == CONTINUOUS;
    }

    /** Returns whether the API lets no node answer this kind from its own copy alone. */
    public boolean needsQuorum() {
      return switch (this) {
        case ACCESS_SETUP, GRANT, REVOKE, USER_READ, FOREIGN_PATH, FOREIGN_ID -> false;
        case HEALTH, CLUSTER_STATUS, SAFE_TO_STOP, RECEIPT_KEY, SESSION, ROUTING_TABLE -> false;
        case NODE_STATE, NODE_FENCE, DISK_WIPE, FILE_SEARCH, DISK_ROLLBACK -> false;
        default -> true;
      };
    }

    public boolean permitsStatus(int status) {
      return Arrays.stream(statuses).anyMatch(permitted -> permitted == status);
    }
  }

  /** What a response proves about a write or purge. */
  public enum Outcome {
    SAVED,
    REFUSED,
    /** It may have taken effect, or may do so at any later time. */
    UNKNOWN
  }

  public Outcome getOutcome() {
    if (status < 400) {
      return Outcome.SAVED;
    }
    return status < 500 || status == Reply.NOT_SENT || isShed() ? Outcome.REFUSED : Outcome.UNKNOWN;
  }

  /**
   * Returns whether the response is the 503 of docs/guide/operations.md that excludes any effect.
   */
  public boolean isShed() {
    return status == 503 && response.path("reason").asString().endsWith("Nothing was stored.");
  }

  /** Returns whether this exchange ended before {@code other} started. */
  public boolean precedes(RecordedExchange other) {
    return endMicros < other.startMicros;
  }

  /** Returns a copy that ends at {@code newEndMicros} with {@code newStatus}. */
  RecordedExchange withEnd(long newEndMicros, int newStatus) {
    return new RecordedExchange(
        kind,
        clientIndex,
        finalRound,
        startMicros,
        newEndMicros,
        url,
        ids,
        method,
        path,
        request,
        newStatus,
        response);
  }

  /** Returns the part of the path between its last slash and the query. */
  public String parseLastSegment() {
    return path.replaceFirst("\\?.*", "").replaceFirst(".*/", "");
  }

  /** Returns whether the path restricts the request to the partition that consists of the ids. */
  public boolean namesPartition() {
    return path.contains("/_partition/") || path.contains("&partition=");
  }

  /** Returns the value of a query parameter, or an empty string. */
  public String getParameter(String name) {
    Matcher matcher = Pattern.compile("[?&]" + name + "=([^&]*)").matcher(path);
    return matcher.find() ? matcher.group(1) : "";
  }

  @Override
  public String toString() {
    return "%s via %s, %d to %d us, status %d".formatted(kind, url, startMicros, endMicros, status);
  }
}
