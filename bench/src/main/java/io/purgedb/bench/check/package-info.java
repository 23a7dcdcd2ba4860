/**
 * The expected state of the database, and the operations that compare each answer with it. The
 * state is shared by all event loops under striped locks; an operation is confined to one.
 */
@NullMarked
package io.purgedb.bench.check;

import org.jspecify.annotations.NullMarked;
