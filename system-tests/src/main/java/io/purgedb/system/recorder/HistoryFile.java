package io.purgedb.system.recorder;

import io.purgedb.system.history.RecordedExchange;
import java.nio.file.Path;
import tools.jackson.databind.SequenceWriter;
import tools.jackson.databind.json.JsonMapper;

/** Writes one exchange per line as JSON, and is the clock of all clients. Thread-safe. */
final class HistoryFile implements AutoCloseable {
  private final long startNanos = System.nanoTime();
  private final SequenceWriter writer;

  HistoryFile(Path file) {
    writer = JsonMapper.shared().writer().withRootValueSeparator("\n").writeValues(file);
  }

  long getElapsedMicros() {
    return (System.nanoTime() - startNanos) / 1_000;
  }

  synchronized void appendExchange(RecordedExchange exchange) {
    writer.write(exchange);
  }

  @Override
  public synchronized void close() {
    writer.close();
  }
}
