/**
 * Uploads and downloads attachments, and resolves the stubs of an edit. Any thread may call the
 * service. An upload or download takes one call at a time, and its futures complete on a worker.
 */
@NullMarked
package io.purgedb.coordinator.attachment;

import org.jspecify.annotations.NullMarked;
