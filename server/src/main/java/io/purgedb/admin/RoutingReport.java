package io.purgedb.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The routing table of {@code docs/reference/routing.md}, as the node {@code node} knows it. */
public record RoutingReport(
    int node,
    long version,
    @Nullable String salt,
    boolean partitioned,
    List<List<Integer>> shards) {}
