package dev.switchback.lab.bench;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.data.ExpectedDocuments;
import dev.switchback.lab.data.SearchServer;
import dev.switchback.lab.load.Figures;
import dev.switchback.lab.load.Load;
import dev.switchback.protocol.Json;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** OpenSearch's own {@code _reindex} with slices, from the serving index, while the load goes on writing that one. */
final class ReindexPeer {
    private static final int LOWEST_RATE = 1000;
    private static final int TRIAL_SECONDS = 5;
    private static final int RATE_PER_SLICE = 5000;
    private static final int BATCH = 1000;
    private static final int THROTTLED_BATCH = 500;
    private static final int UNTHROTTLED = -1;

    /** One {@code _reindex}, and what the live writes met meanwhile. */
    record Copy(long documents, double seconds, Figures live) {
        double rate() {
            return documents / seconds;
        }
    }

    private final FleetInfo fleet;
    private final SearchServer server;
    private final Load load;
    private final int records;
    private final int mostSlices = Math.max(2, Runtime.getRuntime().availableProcessors() / 2);
    private int copies;

    ReindexPeer(FleetInfo fleet, Load load, int records) {
        this.fleet = fleet;
        this.server = SearchServer.of(fleet);
        this.load = load;
        this.records = records;
    }

    Copy unthrottled() {
        return copy(UNTHROTTLED, mostSlices, BATCH, Integer.MAX_VALUE);
    }

    /** The fastest short copy that kept the live writes' p99 at the target, if there was one. */
    Optional<Copy> throttledTo(double p99Millis, Copy unthrottled) {
        if (unthrottled.live().writeP99() <= p99Millis) {
            return Optional.of(unthrottled);
        }
        List<Copy> held = new ArrayList<>();
        RateSearch.highest((int) unthrottled.rate() / 2, 2, rate -> {
            // A copy falls short of its cap, so caps above the unthrottled rate are worth a trial too.
            if (rate < LOWEST_RATE || rate > 2 * unthrottled.rate()) {
                return false;
            }
            Copy trial = copy(
                    rate,
                    Math.min(mostSlices, Math.ceilDiv(rate, RATE_PER_SLICE)),
                    THROTTLED_BATCH,
                    Math.min(records, rate * TRIAL_SECONDS));
            return trial.live().writeP99() <= p99Millis && held.add(trial);
        });
        return held.stream().max(Comparator.comparingDouble(Copy::rate));
    }

    private Copy copy(int rate, int slices, int batch, int mostDocuments) {
        Map<String, Object> request = Map.of(
                "source", Map.of("index", ExpectedDocuments.INDEX, "size", batch),
                "dest", Map.of("index", ScratchIndex.NAME),
                "max_docs", mostDocuments);
        String step = "peer " + ++copies;
        Copy copy;
        try (ScratchIndex index = ScratchIndex.create(fleet)) {
            load.mark(step);
            long start = System.nanoTime();
            JsonNode reply = server.web()
                    .call("POST", "/_reindex?slices=" + slices + "&requests_per_second=" + rate, Json.bytes(request));
            long copied = System.nanoTime();
            long documents = index.finish();
            // A part of a copy would not pay for a refresh of its own.
            long end = rate == UNTHROTTLED ? System.nanoTime() : copied;
            if (documents == 0 || documents != reply.path("created").asLong()) {
                throw new IllegalStateException("_reindex stored " + documents + " documents, and said " + reply);
            }
            load.mark("between peers");
            // Writes that the copy held up count for it, and must not weigh on the next.
            int writesPerSecond = load.rate();
            load.drain();
            load.setRate(writesPerSecond);
            copy = new Copy(documents, (end - start) / 1e9, load.figures(step::equals));
        }
        Bench.progress("  _reindex, %s: %,.0f documents a second; %s"
                .formatted(
                        rate == UNTHROTTLED ? "unthrottled" : "at most %,d".formatted(rate),
                        copy.rate(),
                        copy.live().summary()));
        return copy;
    }
}
