/** Brings a link's stores back into agreement after one was lost, restored or suspended, and keeps the deletes that this needs. */
@NullMarked
package dev.switchback.agent.move.recovery;

import org.jspecify.annotations.NullMarked;
