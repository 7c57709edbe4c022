/** The log on disk and in Ratis, and who votes on it. */
@NullMarked
package dev.switchback.controller.raft;

import org.jspecify.annotations.NullMarked;
