/** The format of the documents in {@code _users}, and the rules for their edits. Thread-safe. */
@NullMarked
package io.purgedb.users;

import org.jspecify.annotations.NullMarked;
