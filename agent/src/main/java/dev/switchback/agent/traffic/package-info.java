/**
 * Admits routed requests, commits them in groups, and holds their answers until they may be given. Nothing here waits
 * for a controller.
 */
@NullMarked
package dev.switchback.agent.traffic;

import org.jspecify.annotations.NullMarked;
