package dev.switchback.controller.decide;

import dev.switchback.core.query.Progress;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.protocol.search.IndexReport;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;

/** The {@link Inbox} of reports about indexes. These name no boot, so their order rests on the orders' epoch. */
public final class IndexInbox {
    private final LongSupplier clockNanos;
    private final Map<Key, Slot> slots = new HashMap<>();

    private record Key(String index, int shard) {}

    /**
     * What is known of one shard's part of an index.
     *
     * @param sinceNanos since when unbroken reports have been in the same plight as the last
     * @param looks how many different looks there have been in which the shard answered
     */
    private record Slot(IndexReport last, long heardNanos, long sinceNanos, long looks) {}

    IndexInbox(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
    }

    /** Returns whether they hold news for the log. */
    synchronized boolean take(List<IndexReport> reports) {
        long now = clockNanos.getAsLong();
        boolean news = false;
        for (IndexReport report : reports) {
            Key key = new Key(report.index(), report.shard());
            Slot slot = slots.getOrDefault(key, new Slot(report, now, now, 0));
            IndexReport held = slot.last();
            if (isRecent(slot) && isLate(report, held)) {
                continue;
            }
            boolean unchanged = isRecent(slot) && plight(held).equals(plight(report));
            news |= slot.looks() == 0
                    || !unchanged
                    || !Objects.equals(held.facts(), report.facts())
                    || !held.ordersEpoch().equals(report.ordersEpoch());
            boolean fresh = report.facts() != null && (slot.looks() == 0 || held.look() != report.look());
            slots.put(key, new Slot(report, now, unchanged ? slot.sinceNanos() : now, slot.looks() + (fresh ? 1 : 0)));
        }
        return news;
    }

    public synchronized List<IndexReport> looks() {
        return slots.values().stream().filter(this::isAnswering).map(Slot::last).toList();
    }

    synchronized Inbox.Gauge gauge(String index, int shard) {
        Key key = new Key(index, shard);
        Slot slot = slots.get(key);
        return new Inbox.Gauge(
                new AgentReport.Wanted(index, true, shard), slot == null || isAnswering(slot), () -> looksAt(key));
    }

    /** Forgets other indexes, once their reports have stopped. */
    synchronized void keepOnly(Set<String> indexes) {
        slots.entrySet().removeIf(entry -> !indexes.contains(entry.getKey().index()) && !isRecent(entry.getValue()));
    }

    synchronized Optional<Progress.Heard> of(String index, int shard) {
        return Optional.ofNullable(slots.get(new Key(index, shard)))
                .map(slot -> new Progress.Heard(
                        slot.last().ordersEpoch(),
                        slot.last().progress(),
                        isRecent(slot),
                        reach(slot.last()),
                        Duration.ofNanos(slot.heardNanos() - slot.sinceNanos())));
    }

    /** A look that found nothing of the index, or no shard, has no number. */
    private static boolean isLate(IndexReport report, IndexReport held) {
        return report.ordersEpoch().equals(held.ordersEpoch())
                ? report.facts() != null && report.facts().epoch().isAfter(Epoch.NONE) && report.look() < held.look()
                : held.ordersEpoch().isAfter(report.ordersEpoch());
    }

    private static List<Object> plight(IndexReport report) {
        return List.of(
                reach(report), Optional.ofNullable(report.progress().waiting()).map(Blocker::code));
    }

    private static Progress.Reach reach(IndexReport report) {
        return report.facts() == null ? Progress.Reach.NONE : Progress.Reach.ALL;
    }

    private synchronized long looksAt(Key key) {
        Slot slot = slots.get(key);
        return slot == null ? 0 : slot.looks();
    }

    private boolean isAnswering(Slot slot) {
        return isRecent(slot) && slot.last().facts() != null;
    }

    private boolean isRecent(Slot slot) {
        return clockNanos.getAsLong() - slot.heardNanos() <= Inbox.RECENT.toNanos();
    }
}
