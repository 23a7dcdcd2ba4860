/** The routes through which a replicating device learns of purges, and confirms them. */
@NullMarked
package io.purgedb.http.device;

import org.jspecify.annotations.NullMarked;
