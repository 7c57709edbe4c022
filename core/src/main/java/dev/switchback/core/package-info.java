/**
 * The rules of the control plane, with no I/O and no clock. {@code Rules.decide} turns an input into events, and
 * {@code State.apply} turns events into the next state. A package uses only those before it: {@code state},
 * {@code query}, {@code gates}, {@code decision}, {@code cluster}, {@code migration}, {@code rules}, {@code status}.
 *
 * <p>The caller must commit a decision's events only onto the very state that it was decided on, and must give out its
 * outcome only after a quorum has confirmed that state, even if there are no events.
 */
@NullMarked
package dev.switchback.core;

import org.jspecify.annotations.NullMarked;
