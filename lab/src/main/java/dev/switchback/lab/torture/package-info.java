/** {@code bin/torture}: every kind of migration, forward and back, under load and faults, with the history checked. */
@NullMarked
package dev.switchback.lab.torture;

import org.jspecify.annotations.NullMarked;
