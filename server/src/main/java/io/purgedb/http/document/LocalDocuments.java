package io.purgedb.http.document;

import io.purgedb.http.DocumentRenderer;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Parameters;
import io.purgedb.http.Response;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import java.util.regex.Pattern;

/** The HTTP form of {@code _local} documents, whose revision {@code 0-N} is their generation. */
final class LocalDocuments {
  private static final Pattern LOCAL_REVISION = Pattern.compile("0-[0-9]+");

  private LocalDocuments() {}

  static boolean isLocalRevision(String text) {
    return text.startsWith("0") && LOCAL_REVISION.matcher(text).matches();
  }

  static Response render(Document document, Parameters parameters) {
    if (parameters.getBoolean("revs", false) || parameters.findString("open_revs") != null) {
      throw DatabaseException.createBadRequest(
          "`revs` and `open_revs` are not supported, because a local document has no history.");
    }
    String revision = parameters.findString("rev");
    Leaf winner = document.getWinner();
    if (winner == null
        || winner.isDeleted()
        || (revision != null && !revision.equals("0-" + winner.revision().generation()))) {
      return Response.createError(DatabaseException.createNotFound("missing"));
    }
    JsonWriter writer = new JsonWriter();
    DocumentRenderer.PLAIN.render(writer, document, winner);
    return Response.createJson(200, writer);
  }
}
