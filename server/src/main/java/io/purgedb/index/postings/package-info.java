/** The encodings of terms and posting lists, and sets of document numbers. No I/O. */
@NullMarked
package io.purgedb.index.postings;

import org.jspecify.annotations.NullMarked;
