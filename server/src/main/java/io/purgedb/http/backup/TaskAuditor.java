package io.purgedb.http.backup;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.http.AccessRecorder;
import io.purgedb.http.AuditLog;
import io.purgedb.model.Document;
import io.purgedb.repository.task.LocalClusterAccess;
import java.util.List;
import java.util.Map;

/** Writes the access log and the audit log for the tasks of {@code userName}. */
public record TaskAuditor(AccessRecorder accessRecorder, String userName)
    implements LocalClusterAccess.AuditListener {
  @Override
  public void recordPage(DatabaseInfo database, List<Document> states) {
    accessRecorder.recordBackupPage(database, userName, states);
  }

  @Override
  public void recordKeptDocuments(long stagingId, long keptCount) {
    AuditLog.logEvent(userName, "keep_documents", Map.of("id", stagingId, "count", keptCount));
  }
}
