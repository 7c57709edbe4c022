/** Questions about the state and about inputs, which change nothing. */
@NullMarked
package dev.switchback.core.query;

import org.jspecify.annotations.NullMarked;
