/** Scripted hazards on three simulated nodes. All checkers run in each of them. */
package io.purgedb.simulator.scenario;
