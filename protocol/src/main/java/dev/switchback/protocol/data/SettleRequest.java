package dev.switchback.protocol.data;

import dev.switchback.protocol.LayoutId;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Asks, after an SQL transaction has committed, that all it read and wrote of one link be in both stores. It is safe to
 * repeat. The reply is a {@link DataReply}:
 *
 * <ul>
 *   <li>{@code Served}, with no results: it is settled.
 *   <li>409 {@code stale_read}: it wrote nothing, and what it read may not be shown. Run it again.
 *   <li>409 {@link #MIRROR_DOWN} or {@link #AWAITS_SUSPENSION}: it wrote nothing, and may be shown only what it can
 *       tell has settled. It is told at once, since most reads can.
 *   <li>409 {@link #ALL_BUT}, only if it may pass: every write is settled but those of the large transactions that the detail
 *       names. The other store has these too, and is still storing their rows.
 *   <li>503: ask again. 504: it will never be known.
 * </ul>
 *
 * @param transaction {@code pg_current_xact_id_if_assigned()}, or 0 if it wrote nothing
 * @param probe it comes before a commit, with no transaction, and asks whether a write could be settled now
 * @param mayPass no row is held back for its client, so it need not wait for another's large transaction
 */
public record SettleRequest(
        String dataset, LayoutId layout, SqlTicket.Part part, long transaction, boolean probe, boolean mayPass) {
    /** The code of a 503 that says to ask again, because the other store is well and is working through earlier writes. */
    public static final String BACKLOG = "backlog";

    public static final String MIRROR_DOWN = "mirror_down";

    /** The other store is down, and a probe that is asked again will succeed in a few seconds. */
    public static final String AWAITS_SUSPENSION = "awaits_suspension";

    public static final String ALL_BUT = "all_but";

    public static final String PATH = "/v1/settle";

    public SettleRequest(String dataset, LayoutId layout, SqlTicket.Part part, long transaction, boolean probe) {
        this(dataset, layout, part, transaction, probe, false);
    }

    public SettleRequest passing(boolean may) {
        return new SettleRequest(dataset, layout, part, transaction, probe, may);
    }

    public static DataReply allBut(List<Long> transactions) {
        return DataReply.failed(
                409, ALL_BUT, transactions.stream().map(String::valueOf).collect(Collectors.joining(",")));
    }

    /** For the detail of that reply. Several transactions may have shared the call. */
    public boolean isAmong(String named) {
        return Arrays.asList(named.split(",", -1)).contains(Long.toString(transaction));
    }

    /** Reads wait for no search index, so the answer for a reader says nothing of writes. */
    public boolean concernsWrites() {
        return probe || transaction != 0;
    }
}
