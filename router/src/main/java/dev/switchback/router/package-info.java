/**
 * The record API and the services' routes. A router keeps no state that matters: the stores' fences stop whatever it routes wrongly.
 *
 * <p>A request stays on one event loop, and each loop has its own connections to the agents. The loops share only the
 * routes and the memory budget.
 */
@NullMarked
package dev.switchback.router;

import org.jspecify.annotations.NullMarked;
