/** Two programs that serve the same leave requests from different stores: {@link Monolith} and {@link LeaveService}. */
@NullMarked
package dev.switchback.examples.quillmark;

import org.jspecify.annotations.NullMarked;
