package dev.switchback.protocol.operator;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;

/**
 * What an operator was shown of a migration or an index, and so what a command of theirs rests on.
 *
 * @param layout tells it from an earlier or a later one of the same name
 */
public record Basis(LayoutId layout, Epoch epoch, long verifyRound, boolean approved) {}
