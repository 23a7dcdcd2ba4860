package io.purgedb.standby;

import io.purgedb.cluster.DatabaseInfo;

/**
 * The id of a link names its two clusters, because another one may later take the peer's URLs. It
 * names none if either ran release 0.5.0 when the link was created.
 */
final class LinkIds {

  private static final String SEPARATOR = "@";

  private LinkIds() {}

  static String createId(DatabaseInfo database, String clusterId, String peerClusterId) {
    String prefix =
        Long.toHexString(database.computeTimeline(clusterId))
            + "-"
            + database.lifecycle().stateVersion();
    return prefix + formatCluster(clusterId) + formatCluster(peerClusterId);
  }

  static boolean namesClusters(String linkId) {
    return linkId.contains(SEPARATOR);
  }

  static boolean namesCluster(String linkId, String clusterId) {
    return linkId.contains(formatCluster(clusterId));
  }

  private static String formatCluster(String clusterId) {
    return SEPARATOR + "%08x".formatted(clusterId.hashCode());
  }
}
