/**
 * The load reports that nodes exchange, and the weight by which a slow node sends its clients to
 * others. All of it is advisory: no answer depends on a report. See journal/steering.md.
 */
@NullMarked
package io.purgedb.cluster.load;

import org.jspecify.annotations.NullMarked;
