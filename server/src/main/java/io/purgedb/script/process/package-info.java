/**
 * Runs JavaScript in child JVMs, which a function can exhaust without harm to the node. All methods
 * block.
 */
package io.purgedb.script.process;
