package io.purgedb.system.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.security.auth.module.UnixSystem;
import io.purgedb.node.NodeConfigFile;
import io.purgedb.testing.FileText;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** The files of one node. The methods that modify them require that its process is stopped. */
public final class NodeFiles {
  private final Path directory;

  NodeFiles(Path directory) {
    this.directory = directory;
  }

  /** Has the effect of a reboot, which clears shared memory. */
  public void deleteMarkers() {
    listMarkers().reversed().forEach(NodeFiles::deleteTree);
  }

  /**
   * Deletes the markers of releases before 0.3.0, which are named by the path of a subdirectory of
   * the data directory. Later releases ignore them.
   */
  public void deleteLegacyMarkers() {
    Path userDirectory = Path.of("/dev/shm", "purgedb-" + new UnixSystem().getUid());
    for (Path path : listTree(directory.resolve("data"))) {
      UUID name = UUID.nameUUIDFromBytes(path.toString().getBytes(UTF_8));
      deleteTree(userDirectory.resolve(name.toString()));
    }
  }

  /** Has the effect of a replaced disk. The markers stay. */
  public void deleteData() {
    Path data = directory.resolve("data");
    if (Files.exists(data.resolve("lost+found"))) {
      // The mount point of a LoopDisk cannot be deleted.
      listTree(data).stream()
          .filter(path -> data.equals(path.getParent()) && !path.endsWith("lost+found"))
          .forEach(NodeFiles::deleteTree);
    } else {
      deleteTree(data);
    }
  }

  /** Copies the data directory to a sibling of the node's directory, replacing an earlier copy. */
  public void saveBackup() {
    copyTree(directory.resolve("data"), getBackupDirectory());
  }

  /** Replaces the data directory with the copy of {@link #saveBackup}. The markers stay. */
  public void restoreBackup() {
    copyTree(getBackupDirectory(), directory.resolve("data"));
  }

  /** Returns every file of the node, logs and markers included, as a {@link FileText}. */
  public Map<Path, String> readAllFiles() {
    List<Path> paths = listTree(directory);
    paths.addAll(listMarkers());
    try {
      return FileText.readNodeFiles(directory.resolve("node.yaml"), paths);
    } catch (NoSuchFileException _) {
      // A running node renamed or deleted a file. Its bytes may be in a file that is not listed.
      return readAllFiles();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the files whose {@link FileText} contains the ASCII string {@code text}. */
  public List<Path> findFilesContaining(String text) {
    return readAllFiles().entrySet().stream()
        .filter(file -> file.getValue().contains(text))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the offset of {@code text} in the file at {@code path}, which may be encrypted. */
  public int findOffset(Path path, String text) throws IOException {
    return FileText.readPlaintext(directory.resolve("node.yaml"), listDataFiles(), path)
        .indexOf(text);
  }

  /** Returns whether some copy has moved purged keys out of memory. */
  public boolean hasRegistryFile() {
    return listTree(directory.resolve("data")).stream()
        .anyMatch(path -> path.toString().endsWith(".registry"));
  }

  List<Path> listDataFiles() {
    return listTree(directory.resolve("data")).stream().filter(Files::isRegularFile).toList();
  }

  /** Returns the total size of the files in the data directory. */
  public long measureDataBytes() {
    return listTree(directory.resolve("data")).stream()
        .mapToLong(path -> path.toFile().length())
        .sum();
  }

  /** Deletes a file or a directory tree, if it exists. */
  public static void deleteTree(Path root) {
    try {
      for (Path path : listTree(root).reversed()) {
        Files.delete(path);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private Path getBackupDirectory() {
    return directory.resolveSibling(directory.getFileName() + "-backup");
  }

  private List<Path> listMarkers() {
    Path configFile = directory.resolve("node.yaml");
    try {
      return Files.exists(configFile)
          ? listTree(NodeConfigFile.read(configFile).computeMarkerDirectory())
          : List.of();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static void copyTree(Path source, Path target) {
    deleteTree(target);
    try {
      for (Path path : listTree(source)) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Lists each directory before its entries, and omits entries that are deleted meanwhile. */
  private static List<Path> listTree(Path root) {
    List<Path> paths = new ArrayList<>();
    try {
      Files.walkFileTree(
          root,
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes) {
              return visitFile(path, attributes);
            }

            @Override
            public FileVisitResult visitFile(Path path, BasicFileAttributes attributes) {
              paths.add(path);
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path path, IOException exception)
                throws IOException {
              if (exception instanceof NoSuchFileException) {
                return FileVisitResult.CONTINUE;
              }
              throw exception;
            }
          });
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return paths;
  }
}
