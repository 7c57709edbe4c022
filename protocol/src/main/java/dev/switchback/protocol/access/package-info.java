/** Who may do what: named tokens and their roles. */
@NullMarked
package dev.switchback.protocol.access;

import org.jspecify.annotations.NullMarked;
