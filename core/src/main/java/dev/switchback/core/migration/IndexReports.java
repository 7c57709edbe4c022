package dev.switchback.core.migration;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.gates.Subject;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Index;
import dev.switchback.core.state.IndexSighting;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.protocol.search.IndexReport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Turns agents' looks at indexes, which may come late, twice or out of order, into what the log knows of them. */
public final class IndexReports {
    private IndexReports() {}

    public static void take(Draft draft, List<IndexReport> reports) {
        Map<String, List<IndexReport>> byIndex = reports.stream().collect(Collectors.groupingBy(IndexReport::index));
        for (Index before : draft.state().search().indexes().values()) {
            Map<Integer, IndexSighting> changed = sightings(before, byIndex.getOrDefault(before.name(), List.of()));
            if (!changed.isEmpty()) {
                draft.emit(new Event.IndexSeen(before.name(), changed));
                noteProgress(draft, before, draft.state().search().index(before.name()));
            }
        }
    }

    /** Only looks under the latest orders count. A readmit renews those, so the looks that count have one order. */
    private static Map<Integer, IndexSighting> sightings(Index index, List<IndexReport> reports) {
        Map<Integer, IndexSighting> latest = new TreeMap<>();
        for (IndexReport report : reports) {
            IndexReport.Facts facts = report.facts();
            if (facts == null
                    || report.shard() < 0
                    || report.shard() >= index.seen().size()
                    || !report.ordersEpoch().equals(index.epoch())) {
                continue;
            }
            IndexSighting known =
                    latest.getOrDefault(report.shard(), index.seen().get(report.shard()));
            // A shard that holds nothing of a released index may have nothing left to number its looks by.
            boolean cleared = index.releasing() && facts.epoch().equals(Epoch.NONE);
            if (!known.ordersEpoch().equals(index.epoch()) || report.look() >= known.look() || cleared) {
                boolean lost = report.progress().waitsFor(Blocker.MIRROR_UNAVAILABLE);
                latest.put(
                        report.shard(),
                        new IndexSighting(
                                index.epoch(),
                                Math.max(report.look(), cleared ? known.look() + 1 : 0),
                                facts,
                                lost,
                                known.lastSwitch()));
            }
        }
        latest.entrySet()
                .removeIf(entry -> entry.getValue().tellsTheSameAs(index.seen().get(entry.getKey())));
        return latest;
    }

    private static void noteProgress(Draft draft, Index before, Index index) {
        for (IndexOrders.Attached work : index.staying()) {
            LayoutId layout = work.layout().id();
            Milestones.noteProgress(
                    draft,
                    Subject.of(draft.state(), before, layout),
                    Subject.of(draft.state(), index, layout),
                    work.equals(index.own()) ? index.name() : work.layout().name(),
                    work.verifyRound());
        }
    }
}
