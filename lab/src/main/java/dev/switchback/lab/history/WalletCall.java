package dev.switchback.lab.history;

import dev.switchback.protocol.data.Operation;
import java.util.List;

/**
 * One transaction on the wallets, or a direct reading of a store.
 *
 * @param ticket what it appended to the log of each of {@code paid}, or 0 if it only read
 * @param how its form and SQLSTATE, or the store and the step
 * @param seen for a write, the wallets as it left them
 */
public record WalletCall(
        int ticket, List<Long> paid, String how, long sent, long done, Outcome outcome, List<Wallet> seen) {
    public enum Outcome {
        ANSWERED,
        /** The client rolled back, or was told that nothing was done. */
        NO_EFFECT,
        UNKNOWN
    }

    /** It is {@code sound} if its other columns and rows are those that its log should have led to. */
    public record Wallet(long id, List<Integer> log, boolean sound) {}

    public boolean isAcknowledgedWrite() {
        return ticket != 0 && outcome == Outcome.ANSWERED;
    }

    /** With only what its latency needs. */
    public Exchange asExchange() {
        int status = outcome == Outcome.ANSWERED ? 200 : outcome == Outcome.NO_EFFECT ? 503 : 504;
        Operation.Kind kind = ticket == 0 ? Operation.Kind.GET : Operation.Kind.PATCH;
        return new Exchange(
                kind, ticket, Exchange.ALWAYS, 0, sent, sent, done, status, PackedVersions.NONE, 0, 0, null);
    }

    @Override
    public String toString() {
        return "%s (%s) [%d..%d us]"
                .formatted(ticket == 0 ? "a read" : "ticket " + ticket + " to " + paid, how, sent / 1000, done / 1000);
    }
}
