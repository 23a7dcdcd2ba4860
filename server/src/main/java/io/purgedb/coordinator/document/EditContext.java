package io.purgedb.coordinator.document;

import io.purgedb.cluster.DatabaseInfo;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What every {@link EditStage} knows of a client's edit.
 *
 * @param isBulk whether it is part of a bulk write
 * @param isAborted whether the client of that write has closed its connection
 * @param deadlineNanos the time of the node's monotonic clock at which a stage stops repeating it
 * @param deferredChunks those of its streamed attachments, or null
 */
public record EditContext(
    DatabaseInfo database,
    EditCaller caller,
    boolean isBulk,
    BooleanSupplier isAborted,
    long deadlineNanos,
    @Nullable DeferredChunks deferredChunks) {}
