package io.purgedb.coordinator.standby;

import java.util.Set;

/**
 * The operator's decision about the documents that one cluster created and the other purged.
 *
 * @param keepIds the documents that return under new revisions
 */
public record Resolution(Set<String> keepIds, boolean dropsOthers) {
  public static final Resolution NONE = new Resolution(Set.of(), false);
}
