package io.purgedb.system.scenario;

import io.purgedb.system.check.HistoryReport;
import io.purgedb.system.history.RecordedHistory;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "check", description = "Checks a recorded history again.")
final class CheckCommand implements Runnable {
  @Parameters(paramLabel = "FILE", defaultValue = "history.jsonl", description = "The history.")
  private Path file = Path.of("");

  @Override
  public void run() {
    HistoryReport.assertPromises(RecordedHistory.readFile(file));
  }
}
