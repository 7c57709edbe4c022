package dev.switchback.protocol.data;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import java.util.List;

/**
 * What a shard tells an SQL transaction that writes records which have another copy. It may be acknowledged only once a {@link
 * SettleRequest} for each part has been served.
 *
 * @param layout the authority
 */
public record SqlTicket(LayoutId layout, List<Part> parts) {
    /** An SQLSTATE. The transaction had no effect, and may be tried again, perhaps on the other store. */
    public static final String NOT_AUTHORITY = "SB421";

    /** An SQLSTATE: the database is another shard's. */
    public static final String WRONG_SHARD = "SB400";

    /**
     * One link.
     *
     * @param epochs one for each slice; 0 for a slice that is not this server's to serve
     * @param ofIndex it is of a shard that is in no move, whose only other copies are search indexes
     */
    public record Part(int shard, List<Epoch> epochs, boolean ofIndex) {
        public Part(int shard, List<Epoch> epochs) {
            this(shard, epochs, false);
        }
    }
}
