package io.purgedb.bench.couchdb;

import static io.netty.buffer.ByteBufUtil.writeAscii;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.purgedb.bench.data.DocumentGenerator;
import io.purgedb.bench.data.KeySpace;
import io.purgedb.bench.driver.DriverRequest;
import java.net.URLEncoder;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/** Encodes requests to one endpoint as HTTP/1.1 bytes. Immutable. */
final class RequestEncoder {
  static final String QUERY_PATH = "/_design/search/_nouveau/text";

  private final KeySpace keySpace;
  private final DocumentGenerator generator;
  private final String databasePath;
  private final byte[] commonHeaders;

  RequestEncoder(Endpoint endpoint, KeySpace keySpace, DocumentGenerator generator) {
    this.keySpace = keySpace;
    this.generator = generator;
    this.databasePath = endpoint.databaseUrl().getRawPath();
    String authorization = endpoint.authorization();
    this.commonHeaders =
        (" HTTP/1.1\r\nHost: "
                + endpoint.databaseUrl().getRawAuthority()
                + "\r\nAccept: application/json\r\n"
                + (authorization == null ? "" : "Authorization: " + authorization + "\r\n"))
            .getBytes(US_ASCII);
  }

  static String escapeComponent(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  /** Returns a buffer that the caller owns. */
  ByteBuf encodeRequest(DriverRequest request, ByteBufAllocator allocator) {
    return switch (request) {
      case DriverRequest.Read read -> encodeGet(allocator, "/" + keySpace.formatId(read.id()));
      case DriverRequest.Write write -> encodeWrite(allocator, write.edits());
      case DriverRequest.Purge purge -> encodePurge(allocator, purge);
      case DriverRequest.Query query ->
          encodeGet(
              allocator,
              (keySpace.isDatabasePartitioned()
                      ? "/_partition/" + keySpace.formatDatabasePartition(query.slot())
                      : "")
                  + QUERY_PATH
                  + ("?q=" + escapeComponent(formatQuery(query.terms())))
                  + ("&limit=" + query.limit()));
      case DriverRequest.ReadChanges changes ->
          encodeGet(
              allocator,
              ("/_changes?limit=" + changes.limit())
                  + ("&seq_interval=" + changes.limit())
                  + ("&since="
                      + escapeComponent(Objects.requireNonNullElse(changes.cursor(), "now"))));
      case DriverRequest.ListRange range ->
          encodeGet(
              allocator,
              ("/_all_docs?startkey=%22" + keySpace.formatLowerBound(range.startSlot()))
                  + ("%22&endkey=%22" + keySpace.formatLowerBound(range.endSlot()) + "%22"));
    };
  }

  private static String formatQuery(List<String> terms) {
    return terms.stream()
        .map(term -> term.chars().allMatch(Character::isLetterOrDigit) ? term : '"' + term + '"')
        .collect(Collectors.joining(" AND "));
  }

  private ByteBuf encodeWrite(ByteBufAllocator allocator, List<DriverRequest.Edit> edits) {
    ByteBuf body = allocator.ioBuffer(2 * keySpace.getMeanBodyBytes() * edits.size());
    if (edits.size() == 1) {
      writeDocument(body, edits.getFirst());
      return encodeWithBody(allocator, "PUT", "/" + keySpace.formatId(edits.getFirst().id()), body);
    }
    String separator = "{\"docs\":[";
    for (DriverRequest.Edit edit : edits) {
      writeAscii(body, separator);
      writeDocument(body, edit);
      separator = ",";
    }
    writeAscii(body, "]}");
    return encodeWithBody(allocator, "POST", "/_bulk_docs", body);
  }

  private void writeDocument(ByteBuf output, DriverRequest.Edit edit) {
    writeAscii(output, "{\"_id\":\"" + keySpace.formatId(edit.id()) + "\",");
    if (edit.parent() != null) {
      writeAscii(output, "\"_rev\":\"" + edit.parent() + "\",");
    }
    generator.writeMembers(output, edit.id(), edit.getGeneration());
    output.writeByte('}');
  }

  private ByteBuf encodePurge(ByteBufAllocator allocator, DriverRequest.Purge purge) {
    ByteBuf body = allocator.ioBuffer();
    writeAscii(
        body,
        purge.targets().stream()
            .map(
                target ->
                    "\"" + keySpace.formatId(target.id()) + "\":[\"" + target.revision() + "\"]")
            .collect(Collectors.joining(",", "{", "}")));
    return encodeWithBody(allocator, "POST", "/_purge", body);
  }

  private ByteBuf encodeGet(ByteBufAllocator allocator, String path) {
    return encodeHead(allocator, "GET", path, "\r\n", 0);
  }

  /** Releases {@code body}. */
  private ByteBuf encodeWithBody(
      ByteBufAllocator allocator, String method, String path, ByteBuf body) {
    int length = body.readableBytes();
    String headers = "Content-Type: application/json\r\nContent-Length: " + length + "\r\n\r\n";
    ByteBuf output = encodeHead(allocator, method, path, headers, length).writeBytes(body);
    body.release();
    return output;
  }

  private ByteBuf encodeHead(
      ByteBufAllocator allocator, String method, String path, String lastHeaders, int bodyBytes) {
    String target = method + " " + databasePath + path;
    ByteBuf output =
        allocator.ioBuffer(
            target.length() + commonHeaders.length + lastHeaders.length() + bodyBytes);
    writeAscii(output, target);
    output.writeBytes(commonHeaders);
    writeAscii(output, lastHeaders);
    return output;
  }
}
