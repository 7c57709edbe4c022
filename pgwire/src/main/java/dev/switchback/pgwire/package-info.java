/**
 * Version 3.0 of PostgreSQL's wire protocol, from both ends: messages, framing and login. It routes nothing.
 *
 * <p>Text on the wire is in the session's own encoding, so it is read and written as Latin-1, which keeps every byte.
 * Whatever reads a peer's bytes throws {@link dev.switchback.pgwire.WireException} if they are malformed.
 */
@NullMarked
package dev.switchback.pgwire;

import org.jspecify.annotations.NullMarked;
