/** Work classes, and the scheduler that divides the time of one event loop among them. No I/O. */
@NullMarked
package io.purgedb.runtime.scheduler;

import org.jspecify.annotations.NullMarked;
