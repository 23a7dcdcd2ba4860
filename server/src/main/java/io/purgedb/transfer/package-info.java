/**
 * The parts that every transfer of state between databases shares: its frames, the scan of a source
 * and the upload to a target. The classes start no thread. Those that block do so through their
 * {@link io.purgedb.transfer.StateSource} or {@link io.purgedb.transfer.RestoreSink}, so a command,
 * a node and the simulator run the same code.
 */
@NullMarked
package io.purgedb.transfer;

import org.jspecify.annotations.NullMarked;
