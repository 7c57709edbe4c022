/** The seeded simulator; see docs/internals/simulator.md. {@link dev.switchback.simulator.Simulation} is one run. */
package dev.switchback.simulator;
