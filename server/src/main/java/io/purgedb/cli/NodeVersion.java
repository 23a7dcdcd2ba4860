package io.purgedb.cli;

import io.purgedb.node.ConfigException;
import java.io.IOException;
import java.util.Objects;

/** Guards the commands that use the private protocol of one minor release. */
final class NodeVersion {
  private NodeVersion() {}

  /** Throws unless the node of {@code client} has the major and minor version of this command. */
  static void checkVersion(ApiClient client) throws IOException, InterruptedException {
    String ownVersion =
        Objects.requireNonNullElse(
            NodeVersion.class.getPackage().getImplementationVersion(), "unpackaged");
    String nodeVersion =
        Retries.callWithRetries(() -> client.getJson("/"))
            .at("/vendor/version")
            .asString("unknown");
    if (!removePatchNumber(nodeVersion).equals(removePatchNumber(ownVersion))) {
      throw new ConfigException(
          "the node has version %s, but this command has version %s; run the command of the node's release"
              .formatted(TextTable.removeControls(nodeVersion), ownVersion));
    }
  }

  private static String removePatchNumber(String version) {
    return version.replaceFirst("\\.[^.]*$", "");
  }
}
