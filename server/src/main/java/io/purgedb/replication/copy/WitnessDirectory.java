package io.purgedb.replication.copy;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.runtime.io.DiskFullException;
import io.purgedb.runtime.io.FileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * The directory of a node's {@link WitnessFile witness files}. It outlasts the data directory, so
 * each file is named after its cluster, and accuses no worker of a later one.
 *
 * @param legacyPath where release 0.5.0 kept the files by default
 */
public record WitnessDirectory(FileSystem fileSystem, Path path, Path legacyPath) {
  /** Blocks. Takes over the counters of release 0.5.0, whose file names lack the cluster's id. */
  WitnessFile openFile(ClusterMetadata state, int nodeId, int workerIndex) throws IOException {
    String legacyName = "witness-node" + nodeId + "-worker" + workerIndex;
    WitnessFile file = new WitnessFile(fileSystem, path, legacyName + "-" + state.clusterId());
    for (Path directory : List.of(path, legacyPath)) {
      if (fileSystem.exists(directory.resolve(legacyName))) {
        try {
          file.raiseCounter(new WitnessFile(fileSystem, directory, legacyName).getCounter());
        } catch (DiskFullException _) {
          // The former file has its slots, so it serves until a start with free space.
          return new WitnessFile(fileSystem, directory, legacyName);
        }
        fileSystem.delete(directory.resolve(legacyName));
      }
    }
    return file;
  }
}
