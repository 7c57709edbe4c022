/** Faults on a local fleet, dealt by an ordinary user. {@link dev.switchback.lab.faults.Nemesis} chooses them. */
@NullMarked
package dev.switchback.lab.faults;

import org.jspecify.annotations.NullMarked;
