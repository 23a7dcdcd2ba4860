/** The files of the access log, which have one JSON object on each line, and their search. */
@NullMarked
package io.purgedb.accesslog;

import org.jspecify.annotations.NullMarked;
