package dev.switchback.core.migration;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.gates.Gates;
import dev.switchback.core.query.DiskDoubt;
import dev.switchback.core.query.Links;
import dev.switchback.core.query.ShardBlockers;
import dev.switchback.core.state.Attained;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Intent;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.orders.LinkMark;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MoveFacts;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardReport;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Keeps what each link has attained, against which a {@link DiskDoubt} is raised, and takes the statement that gives it up. */
public final class DoubtfulDisks {
    private DoubtfulDisks() {}

    /** For once the log has taken the reports' facts, and before any readmit follows from them. */
    static void noteAttained(Draft draft, Dataset before, List<ShardReport> reports) {
        if (!before.moving()) {
            return;
        }
        Dataset dataset = draft.state().dataset(before.name());
        Map<Integer, LinkMark> marks = new TreeMap<>();
        for (ShardReport report : reports) {
            if (report.mark() != null && !dataset.reportsCountFrom().isAfter(report.ordersEpoch())) {
                marks.put(report.shard(), report.mark());
            }
        }
        Map<Integer, Attained> news = new TreeMap<>();
        for (ShardRecord link : dataset.shards()) {
            Attained attained = new Attained(
                    later(link, marks.getOrDefault(link.number(), LinkMark.NONE)),
                    changedFingerprint(before.shards().get(link.number()), link));
            if (!attained.equals(link.attained())) {
                news.put(link.number(), attained);
            }
        }
        if (!news.isEmpty()) {
            draft.emit(new Event.ShardsSeen(dataset.name(), Map.of(), news));
        }
    }

    /** An agent goes on reporting a mark from before the last readmit, which a statement may have given up. */
    private static LinkMark later(ShardRecord link, LinkMark reported) {
        Intent.Readmit readmit = link.intent().readmit();
        LinkMark known = link.attained().mark();
        return readmit != null && !readmit.epoch().isAfter(reported.readmit()) && reported.reaches(known)
                ? reported
                : known;
    }

    private static @Nullable String changedFingerprint(ShardRecord before, ShardRecord link) {
        String known = link.attained().oldFingerprint();
        if (!link.mirrored()) {
            return known;
        }
        String now = fingerprintOf(link);
        String earlier = before.mirrored() ? fingerprintOf(before) : null;
        return known != null || (earlier != null && !earlier.equals(now)) ? now : null;
    }

    private static @Nullable String fingerprintOf(ShardRecord link) {
        return Optional.ofNullable(link.seen().facts())
                .map(ShardFacts::move)
                .map(MoveFacts::oldFingerprint)
                .orElse(null);
    }

    /** {@code resume --accept-disks}. It covers the runs that have been seen, and the writes that have given way, by now. */
    public static Outcome accept(Draft draft, String name) {
        Dataset dataset = Migrations.running(draft.state(), name);
        if (!dataset.moving()) {
            throw ProblemException.refused(
                    "not_a_move",
                    name + " keeps both layouts in one store, so it waits for no disk",
                    "run: switchback resume " + name);
        }
        if (dataset.isIn(MigrationOrders.Stage.DETACHED)) {
            Gates.require(Detaches.gate(dataset));
        }
        Predicate<ShardRecord> doubted = link -> Links.isUnvouched(dataset, link);
        List<String> names = dataset.namesOf(doubted.or(link -> awaitsWordOnDisplaced(dataset, link)));
        if (names.isEmpty()) {
            return Outcome.alreadySo("no link of " + name + " waits for a disk", dataset.epoch());
        }
        draft.emit(new Event.MigrationSet(dataset.running().withDisksAccepted(dataset.epoch())));
        if (dataset.shards().stream().anyMatch(doubted)) {
            readmitAsTheyAre(draft, dataset, doubted);
        }
        return Outcome.changed(
                ShardBlockers.names(names)
                        + ": the operator accepts the disks as they are, and gives up what they lack",
                draft.state().dataset(dataset.name()).epoch());
    }

    private static boolean awaitsWordOnDisplaced(Dataset dataset, ShardRecord link) {
        Epoch accepted = Objects.requireNonNullElse(dataset.running().move().acceptedThrough(), Epoch.NONE);
        return !link.reported()
                && link.intent().epoch().isAfter(accepted)
                && link.mirror(dataset.running().layoutId()).faults().stream()
                        .anyMatch(fault -> fault.code().equals("displaced_writes"));
    }

    private static void readmitAsTheyAre(Draft draft, Dataset dataset, Predicate<ShardRecord> links) {
        Epoch epoch = draft.raise(
                dataset.name(),
                links,
                (link, next) -> link.intent()
                        .admitting(Objects.requireNonNull(link.seen().facts()).boot(), next));
        forgetAttained(draft, dataset, links);
        draft.audit(
                Draft.CONTROLLER,
                MoveSuspensions.MAY_BE_LOST,
                dataset.running().name(),
                epoch,
                ShardBlockers.names(dataset.namesOf(links))
                        + ": an operator accepted disks that may lack earlier writes");
        IndexSteps.afterReadmit(draft, dataset, epoch);
    }

    static void forgetAttained(Draft draft, Dataset dataset, Predicate<ShardRecord> links) {
        Map<Integer, Attained> nothing = new TreeMap<>();
        dataset.shards().stream().filter(links).forEach(link -> nothing.put(link.number(), Attained.NOTHING));
        draft.emit(new Event.ShardsSeen(dataset.name(), Map.of(), nothing));
    }
}
