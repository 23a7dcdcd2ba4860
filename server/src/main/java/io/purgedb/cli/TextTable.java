package io.purgedb.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rows of text in aligned columns, and the formats of their values. */
final class TextTable {
  private static final List<String> BYTE_UNITS = List.of("B", "KiB", "MiB", "GiB", "TiB", "PiB");

  private final List<List<String>> rows = new ArrayList<>();

  TextTable(String... headings) {
    rows.add(List.of(headings));
  }

  /** Adds a row, which may have fewer cells than there are headings. */
  void addRow(Object... cells) {
    rows.add(Stream.of(cells).map(cell -> removeControls(cell.toString())).toList());
  }

  /** Prints the table and a blank line, unless it has no rows. */
  void printRows() {
    if (rows.size() == 1) {
      return;
    }
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      for (int column = 0; column < row.size(); column++) {
        widths[column] = Math.max(widths[column], row.get(column).length());
      }
    }
    StringBuilder text = new StringBuilder();
    for (List<String> row : rows) {
      for (int column = 0; column < row.size(); column++) {
        String cell = row.get(column);
        text.append(cell)
            .append(
                column + 1 == row.size() ? "\n" : " ".repeat(widths[column] + 2 - cell.length()));
      }
    }
    System.out.println(text);
  }

  /** Keeps a name that a client chose from sending commands to the terminal. */
  static String removeControls(String text) {
    return text.replaceAll("\\p{Cc}", "?");
  }

  static String formatCount(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  static String formatBytes(long byteCount) {
    int exponent =
        Math.min((63 - Long.numberOfLeadingZeros(byteCount | 1)) / 10, BYTE_UNITS.size() - 1);
    return exponent == 0
        ? byteCount + " B"
        : String.format(
            Locale.ROOT, "%.1f %s", byteCount / Math.pow(1024, exponent), BYTE_UNITS.get(exponent));
  }

  /** Formats a duration, or returns a dash for null. */
  static String formatSeconds(@Nullable Number seconds) {
    if (seconds == null) {
      return "-";
    }
    Duration duration = Duration.ofSeconds(seconds.longValue());
    if (duration.toMinutes() == 0) {
      return seconds + "s";
    }
    return duration.toHours() == 0
        ? duration.toMinutes() + "m " + duration.toSecondsPart() + "s"
        : duration.toHours() + "h " + duration.toMinutesPart() + "m";
  }
}
