/** Turns commands and agents' reports into committed decisions. */
@NullMarked
package dev.switchback.controller.decide;

import org.jspecify.annotations.NullMarked;
