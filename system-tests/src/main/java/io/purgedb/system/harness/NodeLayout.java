package io.purgedb.system.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Changes which directory and which {@code node.yaml} a stopped node uses at its next start. */
public record NodeLayout(TestNode node) {
  private static final String DATA_NAME = "data";
  private static final String SECOND_DATA_NAME = "data2";

  /** Copies the data directory to a second path, and makes that the {@code data_directory}. */
  public void moveToSecondPath() {
    copyDirectory(getDataDirectory(), node.getDirectory().resolve(SECOND_DATA_NAME));
    writeConfiguration(readConfiguration().put("data_directory", SECOND_DATA_NAME));
  }

  /** Returns to the former directory, and empties the second one. */
  public void returnToFirstPath() {
    writeConfiguration(readConfiguration().put("data_directory", DATA_NAME));
    Path directory = node.getDirectory().resolve(SECOND_DATA_NAME);
    NodeFiles.deleteTree(directory);
    createDirectory(directory);
  }

  /** Lets the witness files roll back with the data, as in a snapshot of the whole machine. */
  public void moveWitnessIntoData() {
    moveTree(
        node.getDirectory().resolve(DATA_NAME + "-witness"), getDataDirectory().resolve("witness"));
    writeConfiguration(readConfiguration().put("witness_directory", DATA_NAME + "/witness"));
  }

  /** Leaves an empty mount point, and keeps the files outside the node's directory. */
  public void unmountData() {
    moveTree(getDataDirectory(), getUnmountedDirectory());
    createDirectory(getDataDirectory());
  }

  /** Undoes {@link #unmountData}, and discards what was written to the mount point. */
  public void remountData() {
    moveTree(getUnmountedDirectory(), getDataDirectory());
  }

  public void copyDataFrom(NodeLayout source) {
    copyDirectory(source.getDataDirectory(), getDataDirectory());
  }

  public void swapDataWith(NodeLayout other) {
    moveTree(getDataDirectory(), getUnmountedDirectory());
    moveTree(other.getDataDirectory(), getDataDirectory());
    moveTree(getUnmountedDirectory(), other.getDataDirectory());
  }

  public ObjectNode readConfiguration() {
    return (ObjectNode) YAMLMapper.shared().readTree(getConfigurationFile());
  }

  public void writeConfiguration(JsonNode configuration) {
    YAMLMapper.shared().writeValue(getConfigurationFile(), configuration);
  }

  private Path getConfigurationFile() {
    return node.getDirectory().resolve("node.yaml");
  }

  private Path getDataDirectory() {
    return node.getDirectory().resolve(DATA_NAME);
  }

  private Path getUnmountedDirectory() {
    return node.getDirectory().resolveSibling(node + "-unmounted");
  }

  /** Copies as an operator does, with permissions and modification times. */
  private void copyDirectory(Path source, Path target) {
    Path logFile = node.getDirectory().resolveSibling("cp.log");
    Process process =
        Launcher.startProgram(logFile, List.of("cp", "-aT", source.toString(), target.toString()));
    assertThat(process.onExit().join().exitValue()).as(() -> Launcher.readFile(logFile)).isZero();
  }

  private static void moveTree(Path source, Path target) {
    NodeFiles.deleteTree(target);
    try {
      Files.move(source, target);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static void createDirectory(Path directory) {
    try {
      Files.createDirectory(directory);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
