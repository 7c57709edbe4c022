/** Runs the production throttle beside a model of a machine, on the simulated clock. */
package dev.switchback.simulator.pace;
