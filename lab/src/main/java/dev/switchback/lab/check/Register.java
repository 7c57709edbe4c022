package dev.switchback.lab.check;

import dev.switchback.lab.check.Doubts.Effect;
import dev.switchback.lab.check.Doubts.Need;
import dev.switchback.lab.check.Violation.Promise;
import dev.switchback.lab.history.Content.Part;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.PackedVersions;
import dev.switchback.lab.history.Snapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Checks that one key's history is linearizable. The versions say in which order its states came, so there is nothing
 * to search: each state must follow from the one before by a write that was sent, and the order must fit real time.
 */
final class Register {
    private final int key;
    private final List<Exchange> exchanges;
    private final Doubts doubts;
    private final List<Violation> violations = new ArrayList<>();

    private Register(int key, List<Exchange> exchanges) {
        this.key = key;
        this.exchanges = exchanges;
        this.doubts = new Doubts(exchanges);
    }

    static List<Violation> check(int key, long firstContent, List<Exchange> exchanges, List<Snapshot> snapshots) {
        return new Register(key, exchanges).check(firstContent, snapshots);
    }

    private List<Violation> check(long firstContent, List<Snapshot> snapshots) {
        List<SeenVersion> states = statesSeen(firstContent);
        for (int i = states.size() - 1; i > 0; i--) {
            SeenVersion state = states.get(i);
            state.cameBeforeEndOf(state.writer);
            state.readers.forEach(state::cameBeforeEndOf);
            state.cameBeforeEndOf(i + 1 < states.size() ? states.get(i + 1).precedes : null);
        }
        for (int i = 1; i < states.size(); i++) {
            checkStep(states.get(i - 1), states.get(i), i);
        }
        // Once the order itself is broken, a glimpse has no right place, and would only repeat the finding.
        if (violations.isEmpty()) {
            List<Glimpse> glimpses = new ArrayList<>();
            for (Snapshot snapshot : snapshots) {
                var stored = new Glimpse.Stored(snapshot.step(), snapshot.from(), snapshot.to(), snapshot.content(key));
                if (snapshot.settled()) {
                    glimpses.add(stored);
                } else {
                    Unsettled.check(key, stored, states, doubts).ifPresent(violations::add);
                }
            }
            exchanges.stream()
                    .filter(Exchange::declined)
                    .map(Glimpse.Declined::new)
                    .forEach(glimpses::add);
            Glimpses.place(key, states, glimpses, doubts, violations);
        }
        violations.addAll(doubts.unmet());
        return violations;
    }

    private List<SeenVersion> statesSeen(long firstContent) {
        NavigableMap<Long, SeenVersion> states = new TreeMap<>();
        long first = exchanges.stream()
                .flatMapToLong(exchange -> LongStream.of(exchange.version(), exchange.condition()))
                .filter(PackedVersions::isUnwritten)
                .min()
                .orElse(PackedVersions.FIRST);
        states.put(first, new SeenVersion(first, firstContent));
        List<Exchange> writesFirst = exchanges.stream()
                .filter(Exchange::succeeded)
                .sorted(Comparator.comparing(exchange -> !exchange.isWrite()))
                .toList();
        for (Exchange exchange : writesFirst) {
            if (exchange.version() == PackedVersions.NONE) {
                report(Promise.P1, exchange + " has no version");
                continue;
            }
            boolean known = states.containsKey(exchange.version());
            SeenVersion state =
                    states.computeIfAbsent(exchange.version(), version -> new SeenVersion(version, exchange.seen()));
            if (exchange.isWrite() && known) {
                report(Promise.P1, exchange + " has the same version as " + state);
            } else if (exchange.isWrite()) {
                state.writer = exchange;
            } else if (exchange.seen() != state.content) {
                report(Promise.P2, exchange + " has other content than " + state);
            } else {
                state.readers.add(exchange);
            }
        }
        return List.copyOf(states.values());
    }

    private void checkStep(SeenVersion before, SeenVersion state, int index) {
        List<Exchange> writes = surfacedWrites(before, state, index);
        writes.stream()
                .filter(write -> write.condition() == Exchange.IF_ABSENT && before.exists())
                .forEach(write -> needUnseen(Effect.REMOVED, before, write, index - 1, state.latest()));
        Exchange writer = state.writer;
        if (writer != null) {
            writes.add(writer);
            checkExistence(before, writer, index - 1);
        } else if (state.content == before.content) {
            report(Promise.P1, state + " has a new version that no write made");
        }
        for (Exchange write : writes) {
            if (write.condition() >= PackedVersions.FIRST
                    && (write.condition() != before.version || !before.exists())) {
                report(Promise.P1, write + " took effect after " + before);
            }
            state.cameAfterStartOf(write);
        }
        before.readers.forEach(state::cameAfterStartOf);
        state.cameAfterStartOf(before.follows);
        checkRealTime(before, state);
    }

    /** Accounts for each part of the content, and gives the writes in doubt that show in it for the first time. */
    private List<Exchange> surfacedWrites(SeenVersion before, SeenVersion state, int index) {
        Set<Exchange> surfaced = new LinkedHashSet<>();
        List<Part> unchanged = new ArrayList<>();
        for (Part part : state.exists() ? List.of(Part.values()) : List.<Part>of()) {
            long value = part.of(state.content);
            long written = state.writer == null ? 0 : part.of(state.writer.written());
            List<Exchange> carriers = doubts.carrying(value);
            if (written != 0) {
                if (value != written) {
                    report(Promise.P1, state + " stored another " + part + " than it sent");
                }
            } else if (before.exists() && value == part.of(before.content)) {
                unchanged.add(part);
            } else if (carriers.size() == 1 && doubts.surface(carriers.getFirst(), index)) {
                surfaced.add(carriers.getFirst());
            } else if (carriers.size() < 2) {
                report(Promise.P1, state + " has a " + part + " " + origin(part, value) + ", after " + before);
            }
        }
        for (Exchange write : surfaced) {
            for (Part part : unchanged) {
                if (part.of(write.written()) != 0 && part.of(write.written()) != part.of(state.content)) {
                    report(Promise.P1, state + " shows only a part of " + write);
                }
            }
        }
        return new ArrayList<>(surfaced);
    }

    private String origin(Part part, long value) {
        return exchanges.stream()
                .filter(exchange -> part.of(exchange.written()) == value)
                .findFirst()
                .map(write -> "from " + write)
                .orElse("that no write sent");
    }

    private void checkExistence(SeenVersion before, Exchange write, int gap) {
        boolean created = write.status() == 201;
        if (write.condition() == Exchange.IF_ABSENT && !created) {
            report(Promise.P1, write + " replaced a record");
        } else if (created == before.exists()) {
            needUnseen(created ? Effect.REMOVED : Effect.CREATED, before, write, gap, write.done());
        }
    }

    private void needUnseen(Effect effect, SeenVersion before, Exchange write, int gap, long by) {
        doubts.need(new Need(
                effect, gap, gap, by, () -> Violation.ofKey(Promise.P1, key, write + " cannot follow " + before)));
    }

    private void checkRealTime(SeenVersion before, SeenVersion state) {
        Exchange later = state.follows;
        Exchange earlier = state.precedes;
        if (later == null || earlier == null || later.sent() <= earlier.done()) {
            return;
        }
        if (!later.equals(before.follows) || before.earliest() <= before.latest()) {
            Promise promise = later.isWrite() ? Promise.P1 : earlier.isWrite() ? Promise.P2 : Promise.P3;
            report(promise, later + " began after " + earlier + " had ended, yet comes before it");
        }
    }

    private void report(Promise promise, String evidence) {
        violations.add(Violation.ofKey(promise, key, evidence));
    }
}
