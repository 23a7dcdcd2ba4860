/** Samples the machines of a cluster during a run, and summarizes where their time went. */
@NullMarked
package io.purgedb.bench.hosts;

import org.jspecify.annotations.NullMarked;
