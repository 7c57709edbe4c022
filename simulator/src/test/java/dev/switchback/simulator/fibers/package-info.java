/**
 * Runs threaded code one thread at a time, in an order and on a clock that a seed decides. The product needs no seam for
 * that: {@link dev.switchback.simulator.fibers.Rewriter} redirects its calls for threads, time and waiting as it loads.
 */
package dev.switchback.simulator.fibers;
