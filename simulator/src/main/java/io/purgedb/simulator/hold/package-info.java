/** The random simulation of legal holds that race with edits and erasure orders. */
@NullMarked
package io.purgedb.simulator.hold;

import org.jspecify.annotations.NullMarked;
