/** A session's change of server, and the state that it takes along. */
@NullMarked
package dev.switchback.router.sql.handoff;

import org.jspecify.annotations.NullMarked;
