package io.purgedb.cli;

import io.purgedb.node.ConfigException;
import io.purgedb.node.NodeConfigFile;
import io.purgedb.node.NodeEncryption;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lets an operator ship the files of an encrypted access log. */
@Command(name = "print-access-log", description = "Print files of a node's access log, decrypted.")
final class PrintAccessLogCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node's node.yaml.")
  Path configFile = Path.of("node.yaml");

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "A file of its access-log/.")
  List<Path> files = List.of();

  @Override
  public Integer call() throws IOException {
    try (NodeEncryption node =
        new NodeEncryption(
            NodeConfigFile.read(configFile), configFile.toAbsolutePath().resolveSibling(""))) {
      for (Path file : files) {
        try (InputStream stored = Files.newInputStream(file)) {
          // The file of another node would print as ciphertext.
          InputStream content = new BufferedInputStream(node.getRoot().decryptFile(stored));
          content.mark(1);
          int firstByte = content.read();
          if (firstByte >= 0 && firstByte != '{') {
            throw new ConfigException(file + " is damaged, or is not a file of this node");
          }
          content.reset();
          content.transferTo(System.out);
        }
      }
    }
    System.out.flush();
    return 0;
  }
}
