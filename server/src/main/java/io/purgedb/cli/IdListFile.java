package io.purgedb.cli;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.purgedb.coordinator.erasure.IdPadding;
import io.purgedb.node.ConfigException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the lines of a text file, or one column of a CSV file. Blank rows are skipped. */
final class IdListFile {
  /** A line or a cell, including any padding. */
  record Entry(long lineNumber, String text) {}

  /** The first row that names the column if the file is split at {@code delimiter}. */
  private record Header(char delimiter, CsvRecord row) {}

  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');

  private final Path file;

  IdListFile(Path file) {
    this.file = file;
  }

  static boolean containsDelimiter(String text) {
    return DELIMITERS.stream().anyMatch(delimiter -> text.indexOf(delimiter) >= 0);
  }

  /** Returns the cells below the header {@code columnName}, or the lines if it is null. */
  List<Entry> readEntries(@Nullable String columnName) throws IOException {
    String text;
    try {
      text = Files.readString(file).replaceFirst("^\uFEFF", "");
    } catch (CharacterCodingException _) {
      throw new ConfigException(file + " is not UTF-8 text; save it as UTF-8");
    }
    List<Entry> entries = columnName == null ? splitLines(text) : parseColumn(text, columnName);
    if (entries.isEmpty()) {
      throw new ConfigException(file + " has no ids");
    }
    return entries;
  }

  ConfigException createError(long lineNumber, String problem) {
    return new ConfigException(file + ", line " + lineNumber + ": " + problem);
  }

  private static List<Entry> splitLines(String text) {
    List<String> lines = text.lines().toList();
    return IntStream.range(0, lines.size())
        .mapToObj(index -> new Entry(index + 1L, lines.get(index)))
        .filter(entry -> !isBlank(entry.text()))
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
      parseRows(text, header.delimiter())
          .filter(row -> row.getStartingLineNumber() > headerLineNumber)
          .filter(row -> !row.getFields().stream().allMatch(IdListFile::isBlank))
          .filter(row -> !row.getFields().equals(header.row().getFields()))
          .forEach(row -> entries.add(readCell(row, header, columnIndexes.getFirst())));
    } catch (CsvParseException failure) {
      throw new ConfigException(file + " has invalid CSV quoting: " + failure.getMessage());
    }
    return entries;
  }

  private Entry readCell(CsvRecord row, Header header, int columnIndex) {
    long lineNumber = row.getStartingLineNumber();
    if (row.getFieldCount() != header.row().getFieldCount()) {
      throw createError(
          lineNumber,
          "the row has %d fields, but the header has %d"
              .formatted(row.getFieldCount(), header.row().getFieldCount()));
    }
    // An unclosed quote turns the following rows, with their ids, into the text of one field.
    if (row.getFields().stream()
        .flatMap(field -> field.lines().skip(1))
        .anyMatch(
            line ->
                line.chars().filter(each -> each == header.delimiter()).count()
                    >= row.getFieldCount() - 1)) {
      throw createError(lineNumber, "a quoted field contains a whole row; close its quote");
    }
    if (isBlank(row.getField(columnIndex))) {
      throw createError(lineNumber, "the row has no id");
    }
    return new Entry(lineNumber, row.getField(columnIndex));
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

  private static boolean isBlank(String text) {
    return IdPadding.stripPadding(text).isEmpty();
  }
}
