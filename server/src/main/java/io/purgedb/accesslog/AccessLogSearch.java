package io.purgedb.accesslog;

import io.purgedb.admin.AdminJson;
import io.purgedb.admin.WorkerParts;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.WorkerRouting;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Searches the access log of any node, one bounded page at a time. Thread-safe. */
public final class AccessLogSearch {
  /** The position {@code offset} in the first file whose name is not before {@code file}. */
  public record Cursor(String file, long offset) {}

  /**
   * Selects the lines after {@code cursor} that contain all of {@code texts}, and each gap.
   *
   * @param alternatives if not null, a line must also contain one of these. It needs feature level
   *     6
   */
  public record Query(List<String> texts, @Nullable List<String> alternatives, Cursor cursor) {
    private boolean hasAlternative(String line) {
      return alternatives == null || alternatives.stream().anyMatch(line::contains);
    }
  }

  /** {@code next} is null after the last page. */
  public record Page(List<String> lines, @Nullable Cursor next) {}

  static final String GAP_MEMBER = "\"event\":\"gap\"";

  private static final int MAX_SCANNED_BYTES = 64 << 20;
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final long CALL_TIMEOUT_NANOS = Duration.ofSeconds(20).toNanos();
  private static final Method<Query, Page> SEARCH =
      new Method<>(
              MethodId.SEARCH_ACCESS_LOG,
              AdminJson.createCodec(Query.class),
              AdminJson.createCodec(Page.class))
          .withRouting(WorkerRouting.toAnyWorker());

  private final AccessLogFiles files;
  private final WorkerParts worker;

  public AccessLogSearch(AccessLogFiles files, List<WorkerParts> workers) {
    this.files = files;
    worker = workers.getFirst();
    for (WorkerParts each : workers) {
      each.loop()
          .execute(
              () ->
                  each.rpc().register(SEARCH, query -> each.loop().offload(() -> scanFile(query))));
    }
  }

  /** Fails with status 503 if the node does not answer. */
  public CompletableFuture<Page> readPage(int nodeId, Query query) {
    return CompletableFuture.completedFuture(query)
        .thenComposeAsync(
            _ -> worker.rpc().call(nodeId, SEARCH, query, CALL_TIMEOUT_NANOS), worker.loop());
  }

  private Page scanFile(Query query) throws IOException {
    List<String> names =
        files.listNames().stream()
            .filter(name -> name.compareTo(query.cursor().file()) >= 0)
            .toList();
    List<String> lines = new ArrayList<>();
    if (names.isEmpty()) {
      return new Page(lines, null);
    }
    long startOffset = names.getFirst().equals(query.cursor().file()) ? query.cursor().offset() : 0;
    // One character for each byte keeps the offsets exact.
    List<String> texts =
        query.texts().stream()
            .map(
                text ->
                    new String(text.getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1))
            .toList();
    try (InputStream input = files.readFile(names.getFirst())) {
      long offset = input.skip(startOffset);
      BufferedReader reader =
          new BufferedReader(new InputStreamReader(input, StandardCharsets.ISO_8859_1));
      int pageBytes = 0;
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        offset += line.length() + 1L;
        if (line.endsWith("}")
            && ((texts.stream().allMatch(line::contains) && query.hasAlternative(line))
                || line.endsWith(GAP_MEMBER + "}"))) {
          lines.add(new String(line.getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8));
          pageBytes += line.length();
        }
        if (pageBytes >= MAX_PAGE_BYTES || offset - startOffset >= MAX_SCANNED_BYTES) {
          return new Page(lines, new Cursor(names.getFirst(), offset));
        }
      }
    }
    return new Page(lines, names.size() > 1 ? new Cursor(names.get(1), 0) : null);
  }
}
