/** What only releases up to 0.4.0 recorded about a worker's copies. */
@NullMarked
package io.purgedb.replication.copy.migration;

import org.jspecify.annotations.NullMarked;
