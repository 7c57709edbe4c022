/** What refuses each step, shared by the commands and by {@code status}. */
@NullMarked
package dev.switchback.core.gates;

import org.jspecify.annotations.NullMarked;
