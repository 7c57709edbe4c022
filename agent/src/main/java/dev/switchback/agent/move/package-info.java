/**
 * A link of a move: carries writes between its two stores, copies, verifies and hands over. The rules are those of the
 * model in spec/.
 */
@NullMarked
package dev.switchback.agent.move;

import org.jspecify.annotations.NullMarked;
