package io.purgedb.testing;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A file or directory of a {@link SimulatedFileSystem}. */
sealed interface Inode permits FileInode, Inode.Directory {
  /** Returns a durable deep copy of the current state. */
  Inode copy();

  /** A directory with its current and its durable entries. */
  record Directory(TreeMap<String, Inode> entries, TreeMap<String, Inode> durableEntries)
      implements Inode {
    Directory() {
      this(new TreeMap<>(), new TreeMap<>());
    }

    @Override
    public Directory copy() {
      Directory copy = new Directory();
      for (Map.Entry<String, Inode> entry : entries.entrySet()) {
        copy.entries.put(entry.getKey(), entry.getValue().copy());
      }
      copy.durableEntries.putAll(copy.entries);
      return copy;
    }

    /** Restores the durable entries recursively, and passes each remaining file to the visitor. */
    void revertEntries(Consumer<FileInode> visitor) {
      entries.clear();
      entries.putAll(durableEntries);
      for (Inode inode : entries.values()) {
        switch (inode) {
          case Directory directory -> directory.revertEntries(visitor);
          case FileInode file -> visitor.accept(file);
        }
      }
    }
  }
}
