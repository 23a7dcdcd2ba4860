/**
 * The JavaScript functions of design documents, as the event loops see them. The functions run in
 * the child processes of {@code io.purgedb.script.process}.
 */
package io.purgedb.script;
