package io.purgedb.erasure;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Work that one node has yet to do before an order is erased.
 *
 * @param consumer the purge checkpoint that the task concerns, such as {@code index/ids}
 * @param shards the indexes of the shards that the task concerns, in ascending order
 */
public record Obligation(int node, Task task, @Nullable String consumer, List<Integer> shards) {
  /** Stands for the nodes of the peer cluster. */
  static final int PEER_CLUSTER_NODE = -1;

  /** The kinds of work. */
  public enum Task {
    /** The node does not answer, so nothing is known about its files. */
    RESPOND,
    /** The copy has not confirmed that it holds every purge. */
    APPLY_PURGES,
    /** The node has yet to store the counter that would prove a rollback to before the purges. */
    WITNESS_PURGES,
    /** The node is the source or the target of a move. */
    FINISH_MOVE,
    /** The files may hold a copy that the node no longer hosts. */
    ERASE_FORMER_COPY,
    /** The eraser has yet to overwrite bodies. */
    ERASE_BODIES,
    /** The files of an index may hold terms or ids. */
    ERASE_INDEX,
    /** The checkpoint of a consumer retains purge records, which hold ids. */
    AWAIT_CONSUMER,
    /** The purge records are released, but their ids are not overwritten yet. */
    ERASE_PURGE_RECORDS,
    /** The node holds a staging copy of an unfinished restore, which the purges did not reach. */
    FINISH_RESTORE,
    /** The standby has yet to receive the purges and to erase its files. */
    ERASE_STANDBY,
    /** The order that {@code consumer} names has yet to purge its text. */
    AWAIT_ORDER
  }

  private static final Comparator<Obligation> GROUP_ORDER =
      Comparator.comparingInt(Obligation::node)
          .thenComparing(Obligation::task)
          .thenComparing(each -> String.valueOf(each.consumer()));

  static BitSet collectShards(List<Obligation> obligations) {
    BitSet shards = new BitSet();
    obligations.forEach(each -> each.shards.forEach(shards::set));
    return shards;
  }

  static List<Obligation> restrictToShards(List<Obligation> obligations, BitSet shards) {
    return obligations.stream()
        .map(
            each ->
                new Obligation(
                    each.node,
                    each.task,
                    each.consumer,
                    each.shards.stream().filter(shards::get).toList()))
        .filter(each -> !each.shards.isEmpty())
        .toList();
  }

  /** Returns one obligation for each node, task and consumer, in that order. */
  static List<Obligation> mergeShards(List<Obligation> obligations) {
    Map<Obligation, SortedSet<Integer>> groups = new TreeMap<>(GROUP_ORDER);
    obligations.forEach(
        each -> groups.computeIfAbsent(each, _ -> new TreeSet<>()).addAll(each.shards));
    List<Obligation> merged = new ArrayList<>();
    groups.forEach(
        (first, shards) ->
            merged.add(
                new Obligation(first.node, first.task, first.consumer, List.copyOf(shards))));
    return merged;
  }
}
