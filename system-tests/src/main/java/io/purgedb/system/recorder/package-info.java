/**
 * Clients that load any list of URLs and record every exchange. Each client is a virtual thread.
 */
@NullMarked
package io.purgedb.system.recorder;

import org.jspecify.annotations.NullMarked;
