package io.purgedb.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.purgedb.http.JsonScanner;
import io.purgedb.model.DatabaseException;
import io.purgedb.selector.JsonTrees;
import it.unimi.dsi.fastutil.io.FastBufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** The input of an import, which can be read repeatedly: JSON Lines or a dump, plain or gzip. */
final class ImportFile implements Closeable {
  /** Receives each document of a dump, or each line of JSON Lines, which may be invalid. */
  @FunctionalInterface
  interface Listener {
    /** A {@code json} above {@link #MAX_DOCUMENT_BYTES} may be truncated. */
    void onDocument(long lineNumber, byte[] json) throws IOException, InterruptedException;
  }

  enum Format {
    /** One document on each line. An invalid line does not affect the others. */
    JSON_LINES,
    /** See {@link DumpReader}. */
    DUMP
  }

  static final int MAX_DOCUMENT_BYTES = 63 << 20;
  static final String ENCODING_ERROR = "The file is not UTF-8 text. Save it as UTF-8.";

  private final Path path;
  private final FileChannel channel;
  private final byte[] buffer = new byte[1 << 16];

  /** Copies a pipe to a temporary file, which is unlinked before it receives any data. */
  ImportFile(Path path) throws IOException {
    this.path = path;
    if (Files.isRegularFile(path)) {
      channel = FileChannel.open(path);
      return;
    }
    try (InputStream pipe = Files.newInputStream(path)) {
      channel =
          FileChannel.open(
              Files.createTempFile("purgedb-import", ""), READ, WRITE, DELETE_ON_CLOSE);
      for (int length = pipe.read(buffer); length >= 0; length = pipe.read(buffer)) {
        Channels.newOutputStream(channel).write(buffer, 0, length);
      }
    }
  }

  /** Reads the whole file, and throws if it has neither format. */
  Format detectFormat() throws IOException, InterruptedException {
    if (isJsonLines()) {
      return Format.JSON_LINES;
    }
    readDocuments(Format.DUMP, (_, _) -> {});
    return Format.DUMP;
  }

  void readDocuments(Format format, Listener listener) throws IOException, InterruptedException {
    if (format == Format.DUMP) {
      new DumpReader(path, rewindInput(), listener).readDocuments();
      return;
    }
    FastBufferedInputStream input = new FastBufferedInputStream(rewindInput());
    long lineNumber = 1;
    for (byte[] line = readLine(input); line != null; line = readLine(input)) {
      listener.onDocument(lineNumber++, line);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  /** True if the first value is a document on one line, and no line belongs to another layout. */
  private boolean isJsonLines() throws IOException {
    FastBufferedInputStream input = new FastBufferedInputStream(rewindInput());
    boolean hasDocument = false;
    for (byte[] line = readLine(input); line != null; line = readLine(input)) {
      JsonScanner scanner = new JsonScanner(line);
      if (scanner.peekByte() < 0) {
        continue;
      }
      try {
        if (scanner.peekByte() == '[' || !isDocument(scanner)) {
          return false;
        }
        hasDocument = true;
      } catch (DatabaseException syntaxError) {
        String text = new String(line, ISO_8859_1).stripTrailing();
        // UTF-16 and UTF-32 have a zero byte beside the first brace.
        if (!hasDocument && text.indexOf(0) >= 0) {
          throw new IOException(path + ":1: " + ENCODING_ERROR, syntaxError);
        }
        // After these characters, an object on the next line could be part of this line's value.
        if (!hasDocument || "{[,:".contains(text.substring(Math.max(text.length() - 1, 0)))) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean isDocument(JsonScanner scanner) {
    int start = scanner.getOffset();
    boolean hasId = false;
    for (boolean hasNext = scanner.beginObject(); hasNext; hasNext = scanner.continueObject()) {
      hasId |= scanner.readName().equals("_id");
      scanner.skipValue();
    }
    scanner.expectEnd();
    scanner.setOffset(start);
    return hasId
        || DumpObjectKind.classifyObject(JsonTrees.parseWithRawNumbers(scanner.readRawValue()))
            == DumpObjectKind.DOCUMENT;
  }

  /** Returns null at the end of the file. */
  private byte @Nullable [] readLine(FastBufferedInputStream input) throws IOException {
    int length = input.readLine(buffer);
    if (length < 0) {
      return null;
    }
    ByteArrayOutputStream line = new ByteArrayOutputStream(length);
    line.write(buffer, 0, length);
    while (length == buffer.length) {
      length = Math.max(input.readLine(buffer), 0);
      if (line.size() <= MAX_DOCUMENT_BYTES) {
        line.write(buffer, 0, length);
      }
    }
    return line.toByteArray();
  }

  private InputStream rewindInput() throws IOException {
    ByteBuffer magic = ByteBuffer.allocate(Character.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    channel.read(magic, 0);
    InputStream input = Channels.newInputStream(channel.position(0));
    return magic.getChar(0) == GZIPInputStream.GZIP_MAGIC
        ? new GZIPInputStream(input, buffer.length)
        : input;
  }
}
