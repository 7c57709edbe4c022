/** Fills a link's new store and compares it with the old one, range by range. */
@NullMarked
package dev.switchback.agent.move.copy;

import org.jspecify.annotations.NullMarked;
