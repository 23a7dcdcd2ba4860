/** The routes that list and change the nodes. Handlers hold no state, and run on any loop. */
@NullMarked
package io.purgedb.http.topology;

import org.jspecify.annotations.NullMarked;
