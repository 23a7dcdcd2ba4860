/**
 * One checker per promise of docs/guide/guarantees.md. Checkers are stateless, and report only what
 * no permitted execution can explain.
 */
@NullMarked
package io.purgedb.system.check;

import org.jspecify.annotations.NullMarked;
