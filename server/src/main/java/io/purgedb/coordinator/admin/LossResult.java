package io.purgedb.coordinator.admin;

import java.util.List;

/**
 * The outcome of declaring a node lost.
 *
 * @param releasedCopyCount the copies that stopped waiting for it
 * @param releasedVoters the metadata voters that stopped waiting for it
 * @param unreachableNodes the other nodes that did not receive the declaration
 */
public record LossResult(
    int releasedCopyCount, List<Integer> releasedVoters, List<Integer> unreachableNodes) {}
