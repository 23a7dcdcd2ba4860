/**
 * The random simulation of erasure orders: its workload, its faults, and the check of the recorded
 * history against the contract of orders.
 */
@NullMarked
package io.purgedb.simulator.erasure;

import org.jspecify.annotations.NullMarked;
