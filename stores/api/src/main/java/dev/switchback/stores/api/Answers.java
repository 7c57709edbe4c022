package dev.switchback.stores.api;

import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.data.DataReply;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a store answered, before the other store has had its say.
 *
 * @param mirrored present if the records are also kept in another store; no reply may then be given until it is confirmed
 * @param documents of the writes, for those layouts of indexes that need nothing else before any of the replies is given
 */
public record Answers(List<DataReply> replies, @Nullable Mirrored mirrored, Map<LayoutId, List<Feed.Entry>> documents) {

    public Answers(List<DataReply> replies, @Nullable Mirrored mirrored) {
        this(replies, mirrored, Map.of());
    }

    /** Some of the replies of a call that is not {@link #mirrored}. */
    public Answers part(int from, int to) {
        return new Answers(replies.subList(from, to), mirrored, documents);
    }

    /**
     * What stands between the replies and their clients. The new store of a move names nothing: the old one has all that it shows.
     *
     * @param unsettled for a read, the positions of the replies whose versions the mirror may not have yet
     * @param own for a lone write, its parcel, if it could pack one
     * @param wroteMore a trigger or a key's action has written records too, which no request names
     */
    public record Mirrored(Set<Integer> unsettled, @Nullable OwnParcel own, boolean wroteMore) {
        public Mirrored(Set<Integer> unsettled) {
            this(unsettled, null, false);
        }
    }
}
