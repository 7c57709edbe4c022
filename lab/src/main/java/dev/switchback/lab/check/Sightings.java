package dev.switchback.lab.check;

import dev.switchback.lab.check.Violation.Promise;
import dev.switchback.lab.history.Content;
import dev.switchback.lab.history.Content.Part;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.PackedVersions;
import dev.switchback.lab.history.Snapshot;
import dev.switchback.protocol.data.Operation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds each search of one key a version that it can have shown.
 *
 * <p>It works forward from the search that began first, and gives each the oldest version that fits, which binds later
 * searches least. Reads by key bind no search: they may show a write that has yet to reach the index.
 */
final class Sightings {
    /** From that moment on, no search may show less than this version. */
    private record Floor(long from, long version, Exchange cause) {}

    /** A write takes effect once, so it explains nothing from the first version on that shows it. */
    private record Doubt(Exchange write, long shownAt) {}

    private final int key;
    private final NavigableMap<Long, SeenVersion> states = new TreeMap<>();
    private final List<Exchange> acknowledged;
    private final List<Doubt> inDoubt;

    Sightings(int key, long firstContent, List<Exchange> exchanges) {
        this.key = key;
        acknowledged = exchanges.stream().filter(Exchange::acknowledgedWrite).toList();
        states.put(PackedVersions.FIRST, new SeenVersion(PackedVersions.FIRST, firstContent));
        exchanges.stream().filter(Exchange::succeeded).forEach(exchange -> {
            SeenVersion state =
                    states.computeIfAbsent(exchange.version(), version -> new SeenVersion(version, exchange.seen()));
            if (exchange.isWrite()) {
                state.cameAfterStartOf(exchange);
            }
        });
        inDoubt = exchanges.stream()
                .filter(Exchange::inDoubt)
                .map(write -> new Doubt(write, shownAt(write)))
                .toList();
    }

    List<Violation> check(List<Exchange> looks, List<Snapshot> indexes) {
        List<Violation> violations = new ArrayList<>();
        Queue<Floor> coming = new PriorityQueue<>(Comparator.comparingLong(Floor::from));
        acknowledged.forEach(write -> coming.add(new Floor(write.done(), write.version(), write)));
        Floor floor = null;
        for (Exchange look :
                looks.stream().sorted(Comparator.comparingLong(Exchange::sent)).toList()) {
            while (!coming.isEmpty() && coming.element().from() < look.sent()) {
                Floor next = coming.remove();
                floor = floor == null || next.version() > floor.version() ? next : floor;
            }
            Optional<Long> shown =
                    oldestFit(floor == null ? PackedVersions.FIRST : floor.version(), look.seen(), look.done());
            if (shown.isPresent()) {
                coming.add(new Floor(look.done(), shown.get(), look));
            } else {
                violations.add(violation(look, floor));
            }
        }
        for (Snapshot index : indexes) {
            long content = index.content(key);
            if (oldestFit(acknowledgedBy(index.from()), content, index.to()).isEmpty()) {
                violations.add(Violation.ofKey(
                        Promise.P1,
                        key,
                        "%s holds %s, and not version %s"
                                .formatted(
                                        index.step(),
                                        text(content),
                                        PackedVersions.text(acknowledgedBy(index.from())))));
            }
        }
        return violations;
    }

    private long acknowledgedBy(long time) {
        return acknowledged.stream()
                .filter(write -> write.done() < time)
                .mapToLong(Exchange::version)
                .max()
                .orElse(PackedVersions.FIRST);
    }

    /** The oldest version from {@code least} up that has the content, or that writes in doubt can turn into it. */
    private Optional<Long> oldestFit(long least, long content, long by) {
        for (SeenVersion state : states.tailMap(least, true).values()) {
            if (state.earliest() > by) {
                break;
            }
            if (state.content == content || unseenWritesExplain(state, content, by)) {
                return Optional.of(state.version);
            }
        }
        return Optional.empty();
    }

    private boolean unseenWritesExplain(SeenVersion before, long content, long by) {
        List<Exchange> pending = inDoubt.stream()
                .filter(doubt -> doubt.write().sent() <= by && doubt.shownAt() > before.version)
                .map(Doubt::write)
                .toList();
        return content == Content.ABSENT
                ? pending.stream().anyMatch(write -> write.kind() == Operation.Kind.DELETE)
                : new Glimpse.Stored("", by, by, content).follows(before, pending);
    }

    /** Its name tells a write from all others; a patch without one has its last pay. */
    private long shownAt(Exchange write) {
        Part mark = Part.NAME.of(write.written()) != 0 ? Part.NAME : Part.REST;
        return states.values().stream()
                .filter(state ->
                        write.written() != Content.ABSENT && mark.of(state.content) == mark.of(write.written()))
                .mapToLong(state -> state.version)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    private Violation violation(Exchange look, @Nullable Floor floor) {
        String found = "the search " + look + " showed " + text(look.seen());
        if (floor == null
                || oldestFit(PackedVersions.FIRST, look.seen(), look.done()).isEmpty()) {
            return Violation.ofKey(Promise.P1, key, found + ", which no write had made by then");
        }
        boolean missesWrite =
                oldestFit(acknowledgedBy(look.sent()), look.seen(), look.done()).isEmpty();
        return Violation.ofKey(
                missesWrite ? Promise.P2 : Promise.P3,
                key,
                "%s, yet began after %s had version %s"
                        .formatted(found, floor.cause(), PackedVersions.text(floor.version())));
    }

    private String text(long content) {
        return content == Content.ABSENT
                ? "nothing"
                : states.values().stream()
                        .filter(state -> state.content == content)
                        .findFirst()
                        .map(state -> "version " + PackedVersions.text(state.version))
                        .orElse("unknown content");
    }
}
