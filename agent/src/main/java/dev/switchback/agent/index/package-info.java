/**
 * A search index: carries writes to its layouts, copies, verifies, switches and searches. The rules are those of the
 * model in spec/.
 */
@NullMarked
package dev.switchback.agent.index;

import org.jspecify.annotations.NullMarked;
