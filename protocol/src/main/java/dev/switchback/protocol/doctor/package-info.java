/** What {@code switchback doctor} asks, and what it finds. */
@NullMarked
package dev.switchback.protocol.doctor;

import org.jspecify.annotations.NullMarked;
