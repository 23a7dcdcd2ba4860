/** Searches the files of a node, as their holder could with every key that still exists. */
@NullMarked
package io.purgedb.storage.inspection;

import org.jspecify.annotations.NullMarked;
