/**
 * What operators ask of the cluster: status, purge checkpoints, the loss of a node, and the
 * comparison of copies. It needs no quorum and no metadata majority, and never returns a document
 * id or content. An {@link io.purgedb.admin.AdminWorker} belongs to one event loop; {@link
 * io.purgedb.admin.AdminService} is thread-safe.
 */
@NullMarked
package io.purgedb.admin;

import org.jspecify.annotations.NullMarked;
