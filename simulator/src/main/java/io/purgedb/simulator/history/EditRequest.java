package io.purgedb.simulator.history;

import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import org.jspecify.annotations.Nullable;

/** One client edit and its outcome. */
public final class EditRequest {
  /** What the client learned. */
  public enum Outcome {
    PENDING,
    SAVED,
    REFUSED,
    UNKNOWN
  }

  public final DocumentHistory document;
  public final Edit edit;
  public final long startTime;

  /** The revision that a write stores; null for a purge and for a create. */
  public @Nullable KnownRevision revision;

  /** Null unless the edit was saved. */
  public @Nullable EditResult result;

  public Outcome outcome = Outcome.PENDING;
  public int status;
  public long responseTime = History.NEVER;

  EditRequest(DocumentHistory document, Edit edit, long startTime) {
    this.document = document;
    this.edit = edit;
    this.startTime = startTime;
  }

  /** Returns the time after which the request cannot take effect. */
  public long getEndTime() {
    return outcome == Outcome.UNKNOWN ? History.NEVER : responseTime;
  }

  @Override
  public String toString() {
    String details =
        switch (edit) {
          case Edit.Update update ->
              "update %s of %s"
                  .formatted(KnownRevision.getMarker(update.content()), update.parent());
          case Edit.Replicate replicate -> "replicate " + replicate.path().getFirst();
          case Edit.Purge purge -> "purge " + purge.revisions();
          case Edit.PurgeAll _ -> "purge *";
        };
    return "#%d %s %s: %s %d".formatted(startTime, document.id, details, outcome, status);
  }
}
