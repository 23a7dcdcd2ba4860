/**
 * What clients requested and saw, with the unstemmed revision tree of each document. It uses no
 * covers or versions of the server. Times are values of one logical clock. Single-threaded.
 */
package io.purgedb.simulator.history;
