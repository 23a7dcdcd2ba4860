/** The routes that the backup and restore commands call. Handlers run on any event loop. */
@NullMarked
package io.purgedb.http.backup;

import org.jspecify.annotations.NullMarked;
