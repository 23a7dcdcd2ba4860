package io.purgedb.cli;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.purgedb.erasure.IdPadding;
import io.purgedb.node.ConfigException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the lines of a text file, or one column of a CSV file. Blank rows are skipped. */
final class IdListFile {
  /**
   * A line or a cell, including any padding.
   *
   * @param embeddedIds the other ids that the row's lines would have if its quotes were mistakes
   */
  record Entry(long lineNumber, String text, List<String> embeddedIds) {
    Entry(long lineNumber, String text) {
      this(lineNumber, text, List.of());
    }
  }

  /** The first row that names the column if the file is split at {@code delimiter}. */
  private record Header(char delimiter, CsvRecord row) {}

  static final String STRAY_QUOTE_PROBLEM = "a quoted field contains a whole row; close its quote";

  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');

  private final Path file;
  private final List<Entry> skippedEntries = new ArrayList<>();

  IdListFile(Path file) {
    this.file = file;
  }

  static boolean containsDelimiter(String text) {
    return DELIMITERS.stream().anyMatch(delimiter -> text.indexOf(delimiter) >= 0);
  }

  /** Returns the cells below the header {@code columnName}, or the lines if it is null. */
  List<Entry> readEntries(@Nullable String columnName) throws IOException {
    List<Entry> entries = columnName == null ? readLines() : parseColumn(readText(), columnName);
    if (entries.isEmpty()) {
      throw new ConfigException(file + " has no ids");
    }
    return entries;
  }

  /** Returns the lines and cells of the blank rows that {@link #readEntries} has skipped. */
  List<Entry> getSkippedEntries() {
    return skippedEntries;
  }

  ConfigException createError(long lineNumber, String problem) {
    return new ConfigException(file + ", line " + lineNumber + ": " + problem);
  }

  private String readText() throws IOException {
    try {
      return Files.readString(file).replaceFirst("^\uFEFF", "");
    } catch (CharacterCodingException _) {
      throw new ConfigException(file + " is not UTF-8 text; save it as UTF-8");
    }
  }

  /** Unlike {@link #readEntries}, it accepts a file without ids. */
  List<Entry> readLines() throws IOException {
    List<String> lines = readText().lines().toList();
    return IntStream.range(0, lines.size())
        .mapToObj(index -> new Entry(index + 1L, lines.get(index)))
        .filter(entry -> !skipRowIfBlank(entry.lineNumber(), List.of(entry.text())))
        .toList();
  }

  private List<Entry> parseColumn(String text, String columnName) {
    Header header =
        DELIMITERS.stream()
            .flatMap(delimiter -> findHeader(text, delimiter, columnName).stream())
            .max(Comparator.comparingInt(candidate -> candidate.row().getFieldCount()))
            .orElseThrow(
                () -> new ConfigException(file + " has no header with the column " + columnName));
    long headerLineNumber = header.row().getStartingLineNumber();
    List<Integer> columnIndexes = findColumns(header.row(), columnName);
    if (columnIndexes.size() > 1) {
      throw createError(headerLineNumber, "several columns have the name " + columnName);
    }
    List<Entry> entries = new ArrayList<>();
    try {
      // The final line break ends a field whose quote is never closed.
      parseRows(text + "\n", header.delimiter())
          .filter(row -> !skipRowIfBlank(row.getStartingLineNumber(), row.getFields()))
          .filter(
              row ->
                  row.getStartingLineNumber() > headerLineNumber
                      || !isTitle(row, header, columnIndexes.getFirst()))
          .filter(row -> !row.getFields().equals(header.row().getFields()))
          .forEach(row -> entries.add(readCell(row, header, columnIndexes.getFirst())));
    } catch (CsvParseException failure) {
      throw new ConfigException(file + " has invalid CSV quoting: " + failure.getMessage());
    }
    return entries;
  }

  /** Returns whether {@code row} is a single text that cannot be a row of a table. */
  private static boolean isTitle(CsvRecord row, Header header, int columnIndex) {
    List<String> texts = row.getFields().stream().filter(field -> !isBlank(field)).toList();
    return texts.size() == 1
        && !containsDelimiter(texts.getFirst())
        && (row.getFieldCount() != header.row().getFieldCount()
            || isBlank(row.getField(columnIndex)));
  }

  private Entry readCell(CsvRecord row, Header header, int columnIndex) {
    long lineNumber = row.getStartingLineNumber();
    if (lineNumber < header.row().getStartingLineNumber()) {
      throw createError(
          lineNumber,
          "the row precedes the header in line %d; move the header up, or delete the row"
              .formatted(header.row().getStartingLineNumber()));
    }
    if (row.getFieldCount() != header.row().getFieldCount()) {
      throw createError(
          lineNumber,
          "the row has %d fields, but the header has %d"
              .formatted(row.getFieldCount(), header.row().getFieldCount()));
    }
    if (isBlank(row.getField(columnIndex))) {
      throw createError(lineNumber, "the row has no id");
    }
    return new Entry(
        lineNumber,
        row.getField(columnIndex),
        listEmbeddedIds(row, String.valueOf(header.delimiter()), columnIndex));
  }

  /** A stray quote turns the following rows, with their ids, into the text of one field. */
  private List<String> listEmbeddedIds(CsvRecord row, String delimiter, int columnIndex) {
    List<String> lines = String.join(delimiter, row.getFields()).lines().toList();
    if (lines.size() == 1) {
      return List.of();
    }
    List<String> ids =
        lines.stream()
            .map(line -> line.split(Pattern.quote(delimiter), -1))
            .filter(cells -> cells.length >= row.getFieldCount())
            .map(cells -> IdPadding.stripPadding(cells[columnIndex]))
            .filter(id -> !id.equals(IdPadding.stripPadding(row.getField(columnIndex))))
            .toList();
    // The text ends at the end of the file, or at a quote that starts another field.
    if (!ids.isEmpty()
        && row.getFields().stream()
            .anyMatch(
                field ->
                    field.lines().count() > 1
                        && (field.endsWith("\n")
                            || field.stripTrailing().endsWith(delimiter)
                            || field.endsWith(delimiter))
                        && field
                            .lines()
                            .skip(1)
                            .anyMatch(
                                line -> line.contains(delimiter) || row.getFieldCount() == 1))) {
      throw createError(row.getStartingLineNumber(), STRAY_QUOTE_PROBLEM);
    }
    return ids;
  }

  private static Optional<Header> findHeader(String text, char delimiter, String columnName) {
    try {
      return parseRows(text, delimiter)
          .filter(row -> !findColumns(row, columnName).isEmpty())
          .findFirst()
          .map(row -> new Header(delimiter, row));
    } catch (CsvParseException _) {
      return Optional.empty();
    }
  }

  private static List<Integer> findColumns(CsvRecord row, String columnName) {
    return IntStream.range(0, row.getFieldCount())
        .filter(index -> IdPadding.stripPadding(row.getField(index)).equalsIgnoreCase(columnName))
        .boxed()
        .toList();
  }

  private static Stream<CsvRecord> parseRows(String text, char delimiter) {
    return CsvReader.builder()
        .fieldSeparator(delimiter)
        .allowExtraFields(true)
        .allowMissingFields(true)
        .ofCsvRecord(text)
        .stream();
  }

  private boolean skipRowIfBlank(long lineNumber, List<String> fields) {
    if (!fields.stream().allMatch(IdListFile::isBlank)) {
      return false;
    }
    fields.forEach(field -> skippedEntries.add(new Entry(lineNumber, field)));
    return true;
  }

  private static boolean isBlank(String text) {
    return IdPadding.stripPadding(text).isEmpty();
  }
}
