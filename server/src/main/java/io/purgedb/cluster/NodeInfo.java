package io.purgedb.cluster;

/**
 * A member of the cluster.
 *
 * @param id non-negative and never reused
 * @param zone the failure domain, or the empty string
 * @param host the address that other nodes connect to
 * @param port the port that other nodes connect to
 * @param isVoter whether the node votes in the metadata group
 */
public record NodeInfo(int id, String zone, String host, int port, boolean isVoter) {}
