/**
 * The stores of a run. Those in memory follow the SQL of stores/postgres function by function, with each call as one
 * transaction, and {@link dev.switchback.simulator.stores.Twins} holds them to it.
 */
package dev.switchback.simulator.stores;
