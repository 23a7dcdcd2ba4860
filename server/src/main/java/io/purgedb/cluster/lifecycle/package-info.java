/** The immutable states of a database between its creation or restore and its deletion. */
@NullMarked
package io.purgedb.cluster.lifecycle;

import org.jspecify.annotations.NullMarked;
