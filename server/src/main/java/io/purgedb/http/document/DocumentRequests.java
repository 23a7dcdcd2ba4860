package io.purgedb.http.document;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.purgedb.http.PartitionPaths;
import io.purgedb.http.Request;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Revision;
import io.purgedb.rule.LegalHold;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the id and the revision that a request for one document names. */
final class DocumentRequests {
  private DocumentRequests() {}

  static byte[] getId(Request request) {
    List<String> segments = request.getSegments();
    int index = PartitionPaths.countPrefixSegments(request);
    String id =
        index == segments.size() - 1
            ? segments.getLast()
            : segments.get(index) + "/" + segments.getLast();
    return DocumentScope.fromRequest(request).checkId(DocumentIds.encode(id));
  }

  /** Returns status 403 if a legal hold blocks the caller's read of {@code document}, or null. */
  static @Nullable DatabaseException findReadRefusal(Request request, Document document) {
    List<String> names = request.getDatabase().getHolds().findBlockingHoldNames(document);
    return names.isEmpty() || request.getEditCaller().isAdmin()
        ? null
        : LegalHold.createRefusal("The document", names);
  }

  /** Throws the result of {@link #findReadRefusal}. */
  static void checkReadable(Request request, Document document) {
    DatabaseException refusal = findReadRefusal(request, document);
    if (refusal != null) {
      throw refusal;
    }
  }

  static @Nullable Revision findRevisionParameter(Request request) {
    String text = request.getParameters().findString("rev");
    return text != null ? Revision.parse(text) : null;
  }

  /**
   * Returns whether the value of If-Match or If-None-Match includes the quoted {@code entityTag}.
   */
  static boolean matchesEntityTag(String header, String entityTag) {
    return header.equals("*") || header.contains(entityTag);
  }

  /** Returns the revision in the {@code rev} parameter or the {@code If-Match} header. */
  static @Nullable Revision findNamedRevision(Request request) {
    Revision parameter = findRevisionParameter(request);
    String entityTag = request.findHeader(HttpHeaderNames.IF_MATCH);
    if (entityTag == null) {
      return parameter;
    }
    Revision header = Revision.parse(entityTag.replace("\"", ""));
    if (parameter != null && !parameter.equals(header)) {
      throw DatabaseException.createBadRequest("`rev` and If-Match name different revisions.");
    }
    return header;
  }
}
