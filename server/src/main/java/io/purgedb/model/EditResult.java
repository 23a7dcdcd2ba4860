package io.purgedb.model;

import java.util.List;

/**
 * The outcome of a saved {@link Edit}.
 *
 * @param revisions for a write, its revision; for a purge, the leaves that it removed
 * @param remaining for a purge, the leaves that still exist; for a replicated write of a revision
 *     that was already stored, a leaf that has it
 */
public record EditResult(List<Revision> revisions, List<Revision> remaining) {}
