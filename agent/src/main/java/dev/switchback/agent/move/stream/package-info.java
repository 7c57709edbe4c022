/** Carries a link's writes between its two stores as they happen, and holds back each answer until both have it. */
@NullMarked
package dev.switchback.agent.move.stream;

import org.jspecify.annotations.NullMarked;
