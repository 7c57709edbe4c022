/** The one entry, which hands each input to its rule. */
@NullMarked
package dev.switchback.core.rules;

import org.jspecify.annotations.NullMarked;
