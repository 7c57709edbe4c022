/** Takes each safety rule out of a scratch copy of the product, to show that some check then fails. */
package dev.switchback.simulator.mutants;
