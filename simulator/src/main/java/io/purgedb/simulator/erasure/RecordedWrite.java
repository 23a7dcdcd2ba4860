package io.purgedb.simulator.erasure;

import static io.purgedb.simulator.history.History.NEVER;

import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import java.util.List;

/** One write of the workload. Its body holds the unique word {@code marker}. */
final class RecordedWrite {
  final String documentId;
  final String marker;
  final String patient;
  final Content content;
  final Edit edit;

  /** The parent and its known ancestors, or none for a create. */
  final List<Revision> parentPath;

  final long startTime;

  /** The time after which no copy can admit the write, which needs a definite response. */
  long endTime = NEVER;

  /** When it was first acknowledged or returned. */
  long savedTime = NEVER;

  /** Those of the first response. */
  int status;

  long responseTime = NEVER;
  String reason = "";
  boolean isResent;

  RecordedWrite(
      String documentId,
      String marker,
      String patient,
      Content content,
      Edit edit,
      List<Revision> parentPath,
      long startTime) {
    this.documentId = documentId;
    this.marker = marker;
    this.patient = patient;
    this.content = content;
    this.edit = edit;
    this.parentPath = parentPath;
    this.startTime = startTime;
  }

  boolean isAcknowledged() {
    return status == 201;
  }

  boolean isRefused() {
    return status >= 400 && status < 500 && !isResent;
  }

  /** Returns whether a copy may have admitted the write again after it was superseded or purged. */
  boolean mayBeRepeated() {
    return isResent || (parentPath.isEmpty() && !isAcknowledged());
  }

  @Override
  public String toString() {
    return "write #%d (%s of %s, %s%s)"
        .formatted(startTime, marker, documentId, patient, content.isDeleted() ? ", deleted" : "");
  }
}
