/** One pass over ranges of keys, whether it copies or compares, and whatever the stores. */
@NullMarked
package dev.switchback.agent.pass;

import org.jspecify.annotations.NullMarked;
