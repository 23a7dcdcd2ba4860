package io.purgedb.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of declaring a node lost.
 *
 * @param releasedCopyCount the copies that stopped waiting for it
 * @param releasedVoters the metadata voters that stopped waiting for it
 * @param unreachableNodes the other nodes that did not receive the declaration
 * @param warning what may be missing or come back, or null if every saved change remains
 */
public record LossResult(
    int releasedCopyCount,
    List<Integer> releasedVoters,
    List<Integer> unreachableNodes,
    @Nullable String warning) {}
