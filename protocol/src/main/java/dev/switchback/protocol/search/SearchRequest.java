package dev.switchback.protocol.search;

import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A search on its way to an agent. The reply is a {@link SearchReply}, or a problem; any of them may be tried again.
 *
 * @param parameters OpenSearch's own, from the query string
 * @param body OpenSearch's own, as the client sent it
 * @param eventual it does not wait for a refresh, which is most of a search's time, and replicas may answer it; that
 *     gain was not measured by itself. It is off because it gives up P2 and P3. Use it for searches that may lag. See
 *     journal/search-holds.md.
 * @param layout the name of an attached layout to search in place of the serving one, for {@code compare}
 * @param after the client's, if it needs no write that was acknowledged later
 * @param sent the router's own, as it passed the search on
 */
public record SearchRequest(
        String index,
        Map<String, String> parameters,
        String body,
        boolean eventual,
        @Nullable String layout,
        @Nullable Bookmark after,
        @Nullable Bookmark sent) {
    public SearchRequest(
            String index, Map<String, String> parameters, String body, boolean eventual, @Nullable String layout) {
        this(index, parameters, body, eventual, layout, null, null);
    }

    /** How long one waits while nothing that it needs gets any further. A call to the cluster has as long. */
    public static final Duration STALL_LIMIT = Duration.ofSeconds(10);

    /** How long the store may take over one. */
    public static final Duration STORE_LIMIT = Duration.ofSeconds(30);

    /** How long it may take over all runs of one, which is run again if a switch overtakes it. */
    public static final Duration ALL_RUNS_LIMIT = STORE_LIMIT.multipliedBy(2);

    public static final String PATH = "/v1/search";
}
