/**
 * The routes for operators: status, checkpoints, verification, metrics and the status page. All
 * need a server administrator. Handlers are thread-safe and do not block.
 */
@NullMarked
package io.purgedb.http.admin;

import org.jspecify.annotations.NullMarked;
