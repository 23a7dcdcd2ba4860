/** Routes the reads and edits of single documents to the worker and the copy that serve them. */
@NullMarked
package io.purgedb.coordinator.document;

import org.jspecify.annotations.NullMarked;
