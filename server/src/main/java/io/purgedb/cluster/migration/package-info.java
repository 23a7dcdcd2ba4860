/** What only the metadata files of releases up to 0.4.0 contain. */
@NullMarked
package io.purgedb.cluster.migration;

import org.jspecify.annotations.NullMarked;
