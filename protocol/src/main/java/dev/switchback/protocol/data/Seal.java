package dev.switchback.protocol.data;

import dev.switchback.protocol.Epoch;
import java.util.List;

/**
 * Names a transaction of a move's new store that has written its last, and may commit only if the old store takes it.
 *
 * @param run the epoch at which its server was admitted, since a restored one uses its numbers again
 * @param stamps for each slice of the link, the epoch at which it was written, or 0. Whoever finds an orphan knows none.
 */
public record Seal(Epoch run, long transaction, List<Epoch> stamps) {}
