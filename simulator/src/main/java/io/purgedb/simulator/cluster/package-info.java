/** Production workers on simulated machines, and the faults that hit them. Single-threaded. */
package io.purgedb.simulator.cluster;
