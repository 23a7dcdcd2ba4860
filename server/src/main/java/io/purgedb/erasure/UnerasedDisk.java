package io.purgedb.erasure;

/** A disk of {@code node} that may hold bytes of an order's documents after the order is final. */
public record UnerasedDisk(int node, Cause cause) {
  /** Why the cluster cannot erase the disk. */
  public enum Cause {
    /** The node left the cluster without a recorded erasure of its copies. */
    REMOVED_AS_LOST,
    /**
     * The node erased its copies before its removal, but has the index definitions of that time.
     */
    REMOVED_WITH_METADATA,
    /** An operator declared a data directory of the node lost. */
    DECLARED_LOST,
    /** The node has started on an empty, older or copied data directory. */
    DIRECTORY_REPLACED,
    /** The node's file system leaves overwritten bytes on the device. */
    OVERWRITE_INEFFECTIVE,
    /** The former primary has not rejoined since a forced promotion. */
    FORMER_PRIMARY,
    /** A standby or former primary was removed without its erasure. */
    PEER_DETACHED
  }
}
