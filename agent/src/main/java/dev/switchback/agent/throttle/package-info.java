/**
 * Decides how fast the copy and verification may go. A caller records the time of each write, and runs its chunks
 * under {@link Permits}.
 */
@NullMarked
package dev.switchback.agent.throttle;

import org.jspecify.annotations.NullMarked;
