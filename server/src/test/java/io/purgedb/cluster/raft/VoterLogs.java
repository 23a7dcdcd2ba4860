package io.purgedb.cluster.raft;

import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.io.FileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Reads the Raft file of an idle voter. */
public final class VoterLogs {
  private VoterLogs() {}

  public static RaftLog readLog(EventLoop loop, FileSystem disk, Path directory, long epoch)
      throws IOException {
    String fileName = epoch == 0 ? "raft" : "raft-" + epoch;
    return new VoterStore(loop, disk, directory, fileName, List.of(0), _ -> {}, () -> {})
        .getImage()
        .getLog();
  }
}
