package io.purgedb.cli;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The arguments of a command that writes a database to a file; include them with {@code @Mixin}.
 */
final class DatabaseOutputOptions {
  @Parameters(index = "0", paramLabel = "DATABASE", description = "The database to read.")
  String database = "";

  @Parameters(index = "1", paramLabel = "FILE", description = "The file to write.")
  Path path = Path.of("");

  @Option(names = "--overwrite", description = "Replace FILE once the new one is complete.")
  boolean overwrites;

  OutputFile openFile() throws IOException {
    return new OutputFile(path, overwrites);
  }
}
