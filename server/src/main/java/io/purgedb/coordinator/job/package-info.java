/**
 * Long-running work that survives the node that started it. A {@link Job} is a state machine with a
 * stored state, the {@link JobRunner} of one node runs it, and any other node resumes it after a
 * failure. Jobs run on the loop of the first worker.
 */
@NullMarked
package io.purgedb.coordinator.job;

import org.jspecify.annotations.NullMarked;
