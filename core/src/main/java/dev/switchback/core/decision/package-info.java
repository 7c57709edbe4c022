/** What the rules take and give, and a decision in the making. */
@NullMarked
package dev.switchback.core.decision;

import org.jspecify.annotations.NullMarked;
