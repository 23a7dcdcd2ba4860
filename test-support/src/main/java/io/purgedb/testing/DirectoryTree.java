package io.purgedb.testing;

import io.purgedb.testing.Inode.Directory;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The namespace of a {@link SimulatedFileSystem} and its changes that are not yet durable. */
final class DirectoryTree {
  /** Sets one directory entry. A null {@code inode} removes it. */
  private record EntryChange(Directory directory, String name, @Nullable Inode inode) {
    void applyTo(Map<String, Inode> entries) {
      entries.compute(name, (_, _) -> inode);
    }
  }

  private final Directory root;

  /** Each element is one atomic operation: a rename has two changes. */
  private final List<List<EntryChange>> unsyncedOperations = new ArrayList<>();

  DirectoryTree(Directory root) {
    this.root = root;
  }

  Directory copyRoot() {
    return root.copy();
  }

  /** Returns the inode at {@code path}, or null. */
  @Nullable Inode find(Path path) {
    Inode inode = root;
    for (Path name : path) {
      if (!(inode instanceof Directory directory)) {
        return null;
      }
      inode = directory.entries().get(name.toString());
    }
    return inode;
  }

  Directory getDirectory(@Nullable Path path) throws IOException {
    return switch (path == null ? root : find(path)) {
      case null -> throw new NoSuchFileException(String.valueOf(path));
      case Directory directory -> directory;
      case FileInode _ -> throw new NotDirectoryException(String.valueOf(path));
    };
  }

  void createDirectories(@Nullable Path path) throws IOException {
    if (path != null && !(find(path) instanceof Directory)) {
      if (find(path) != null) {
        throw new NotDirectoryException(path.toString());
      }
      createDirectories(path.getParent());
      setEntry(path, new Directory());
      sync(getDirectory(path.getParent()));
    }
  }

  /** Links {@code inode} at {@code path}, or removes the entry if {@code inode} is null. */
  void setEntry(Path path, @Nullable Inode inode) throws IOException {
    applyChanges(List.of(createChange(path, inode)));
  }

  void rename(Path source, Path target) throws IOException {
    Inode inode = find(source);
    if (inode == null) {
      throw new NoSuchFileException(source.toString());
    }
    applyChanges(List.of(createChange(source, null), createChange(target, inode)));
  }

  @SuppressWarnings("ReferenceEquality") // Directories with equal entries are distinct.
  void sync(Directory directory) {
    directory.durableEntries().clear();
    directory.durableEntries().putAll(directory.entries());
    unsyncedOperations.forEach(changes -> changes.removeIf(c -> c.directory() == directory));
    unsyncedOperations.removeIf(List::isEmpty);
  }

  /** Keeps each unsynced operation and sector with probability {@code keepRate}. */
  void losePower(RandomGenerator random, double keepRate) {
    for (List<EntryChange> changes : unsyncedOperations) {
      if (random.nextDouble() < keepRate) {
        changes.forEach(change -> change.applyTo(change.directory().durableEntries()));
      }
    }
    unsyncedOperations.clear();
    root.revertEntries(file -> file.losePower(random, keepRate));
  }

  /** Visits all files in name order, with absolute paths. */
  void forEachFile(BiConsumer<Path, FileInode> visitor) {
    visitFiles(Path.of("/"), root, visitor);
  }

  long getUsedBytes() {
    return getUsedBytes(root);
  }

  private static long getUsedBytes(Inode inode) {
    return switch (inode) {
      case FileInode file -> file.getSize();
      case Directory directory ->
          directory.entries().values().stream().mapToLong(DirectoryTree::getUsedBytes).sum();
    };
  }

  private static void visitFiles(Path path, Inode inode, BiConsumer<Path, FileInode> visitor) {
    switch (inode) {
      case FileInode file -> visitor.accept(path, file);
      case Directory directory ->
          directory
              .entries()
              .forEach((name, child) -> visitFiles(path.resolve(name), child, visitor));
    }
  }

  private EntryChange createChange(Path path, @Nullable Inode inode) throws IOException {
    return new EntryChange(getDirectory(path.getParent()), path.getFileName().toString(), inode);
  }

  private void applyChanges(List<EntryChange> changes) {
    changes.forEach(change -> change.applyTo(change.directory().entries()));
    unsyncedOperations.add(new ArrayList<>(changes));
  }
}
