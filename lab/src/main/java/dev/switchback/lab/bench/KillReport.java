package dev.switchback.lab.bench;

import dev.switchback.lab.history.Exchange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Sorts the failed requests of runs with {@link Kills} by the kill that they met, and by their cause. */
final class KillReport {
    /** {@code client} names the kind of request. */
    record Request(String client, int shard, Exchange exchange) {}

    private final Map<String, Map<String, Long>> byVictim = new LinkedHashMap<>();
    private final Map<String, Long> byCause = new TreeMap<>();

    KillReport() {
        for (Kills.Cause cause : Kills.Cause.values()) {
            byCause.put(name(cause), 0L);
        }
    }

    void add(Kills kills, List<Request> requests) {
        Map<Optional<Kills.Kill>, List<Request>> met =
                requests.stream().collect(Collectors.groupingBy(request -> kills.metBy(request.exchange())));
        kills.kills().forEach(kill -> add(kill, met.getOrDefault(Optional.of(kill), List.of())));
        long elsewhere = met.getOrDefault(Optional.empty(), List.of()).stream()
                .filter(request -> request.exchange().failed())
                .count();
        byCause.merge(name(Kills.Cause.OTHER), elsewhere, Long::sum);
    }

    BenchReport addTo(BenchReport report) {
        byCause.forEach((cause, count) -> report.put("failed_" + cause, count));
        return report.put("kills", byVictim);
    }

    private void add(Kills.Kill kill, List<Request> met) {
        Map<String, Long> fields = byVictim.computeIfAbsent(kill.victim(), _ -> new TreeMap<>());
        Map<String, LongSummaryStatistics> sentAfterMillis = new TreeMap<>();
        for (Request request : met) {
            Exchange exchange = request.exchange();
            if (exchange.failed()) {
                String cause = name(kill.causeOf(exchange, request.shard()));
                byCause.merge(cause, 1L, Long::sum);
                fields.merge(request.client() + "_" + cause, 1L, Long::sum);
                sentAfterMillis
                        .computeIfAbsent(
                                "%s, %s, %d".formatted(request.client(), cause, exchange.status()),
                                _ -> new LongSummaryStatistics())
                        .accept((exchange.sent() - kill.began()) / 1_000_000);
            } else if (kill.shard() == Kills.NO_SHARD || request.shard() != kill.shard()) {
                long millis = (exchange.done() - exchange.scheduled()) / 1_000_000;
                fields.merge(request.client() + "_longest_wait_ms", millis, Math::max);
            }
        }
        Bench.progress("  %s was back after %d ms".formatted(kill.victim(), (kill.back() - kill.began()) / 1_000_000));
        sentAfterMillis.forEach((kind, sent) -> Bench.progress("    %,d failed (%s), sent from %d to %d ms"
                .formatted(sent.getCount(), kind, sent.getMin(), sent.getMax())));
    }

    private static String name(Kills.Cause cause) {
        return cause.name().toLowerCase(Locale.ROOT);
    }
}
