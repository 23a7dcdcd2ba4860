/** Server CPU accounting and the text and JSON reports. Confined to the main thread. */
@NullMarked
package io.purgedb.bench.report;

import org.jspecify.annotations.NullMarked;
