package dev.switchback.router;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.RecordResult;
import io.vertx.core.Future;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Fills one page from the shards in turn. It looks one record ahead, so that {@code next} is null on the last page. */
final class Listing {
    private static final Pattern POSITIVE = Pattern.compile("0*+([0-9]+)");

    private final Forwarder forwarder;
    private final Budget.Share share;
    private final int limit;
    private final List<RecordBodies.Listed> records = new ArrayList<>();
    private final Set<Route> routesUsed = new LinkedHashSet<>();
    private Cursor position;
    private int shards;
    private long pageChars;

    Listing(Forwarder forwarder, Budget.Share share, Cursor start, String limit) {
        this.forwarder = forwarder;
        this.share = share;
        this.position = start;
        this.limit = limit.isEmpty() ? Limits.DEFAULT_PAGE_RECORDS : parseLimit(limit);
    }

    Set<Route> routesUsed() {
        return routesUsed;
    }

    Future<RecordBodies.Page> fill() {
        Cursor from = position;
        int wanted = Math.min(limit - records.size() + 1, Limits.PAGE_RECORDS);
        Forwarder.ShardCall call = new Forwarder.ShardCall(from.dataset(), ListRequest.PATH, Safety.READ, current -> {
            current.slicing().requireRecordApi();
            from.requireNumbering(current);
            shards = current.slicing().routedShards();
            List<Route> routes = current.shards().get(from.shard()).routes();
            List<Epoch> epochs = routes.stream().map(Route::epoch).toList();
            return new Forwarder.Stamped(
                    from.shard(),
                    routes,
                    new ListRequest(from.dataset(), from.shard(), epochs, from.after(), wanted, from.shapedAt()));
        });
        return forwarder.forward(call, share).compose(this::add);
    }

    private Future<RecordBodies.Page> add(Forwarder.Served served) {
        routesUsed.addAll(served.routes());
        if (served.results().isEmpty()) {
            position = position.at(position.shard() + 1, null);
        }
        for (RecordResult found : served.results()) {
            if (records.size() == limit || pageChars >= Limits.PAGE_BYTES) {
                return Future.succeededFuture(new RecordBodies.Page(records, position.text()));
            }
            List<String> key = Objects.requireNonNull(found.key());
            position = position.at(position.shard(), key);
            if (found.outcome() == RecordResult.Outcome.PASSED) {
                // There may be far more to pass than one request has time for.
                return Future.succeededFuture(new RecordBodies.Page(records, position.text()));
            }
            String record = found.record();
            String error = record == null ? found.outcome().name().toLowerCase(Locale.ROOT) : null;
            records.add(new RecordBodies.Listed(key, found.version(), record, error));
            pageChars += record == null ? 0 : record.length();
        }
        if (position.shard() == shards) {
            return Future.succeededFuture(new RecordBodies.Page(records, null));
        }
        // Learning whether more follows would fetch as many bytes again.
        return pageChars >= Limits.PAGE_BYTES
                ? Future.succeededFuture(new RecordBodies.Page(records, position.text()))
                : fill();
    }

    /** A limit is an upper bound, and any page may be shorter, so one above the maximum is no error. */
    private static int parseLimit(String text) {
        Matcher digits = POSITIVE.matcher(text);
        if (!digits.matches()) {
            throw new ProblemException(400, "bad_limit", "'limit' must be a whole number above zero");
        }
        return digits.group(1).length() > 9
                ? Limits.PAGE_RECORDS
                : Math.min(Integer.parseInt(digits.group(1)), Limits.PAGE_RECORDS);
    }
}
