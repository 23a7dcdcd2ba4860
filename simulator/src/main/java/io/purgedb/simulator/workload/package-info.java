/** The simulated clients. They record every request and response in the history. */
package io.purgedb.simulator.workload;
