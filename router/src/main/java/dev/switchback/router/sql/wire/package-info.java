/** A session's two connections: the client's messages, the server's replies, and whose each of those is. */
@NullMarked
package dev.switchback.router.sql.wire;

import org.jspecify.annotations.NullMarked;
