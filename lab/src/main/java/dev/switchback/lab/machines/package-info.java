/** Reads what {@code bin/machine} recorded on each machine of a run, and says where the time went. */
@NullMarked
package dev.switchback.lab.machines;

import org.jspecify.annotations.NullMarked;
