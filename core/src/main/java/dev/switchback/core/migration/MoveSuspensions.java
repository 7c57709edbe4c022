package dev.switchback.core.migration;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Input;
import dev.switchback.core.query.Links;
import dev.switchback.core.query.Progress;
import dev.switchback.core.query.ShardBlockers;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Intent;
import dev.switchback.core.state.Migration;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MoveFacts;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardReport;
import dev.switchback.protocol.spec.WhenDown;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Going on without a move's new store while it is out of reach, and taking it back, on links that have never been cut
 * over. Like a detach, each step names the trusted run of the old server, the only one that is known to hold every
 * acknowledged write. A later run is trusted if its disk holds the suspension, and otherwise waits for a readmit,
 * which needs both stores.
 *
 * <p>An old shard's links are suspended together, and catch up together, since its transactions and rules span them. A link
 * that stayed mirrored would give a restored disk its halves of those. spec/links.pml is the model.
 */
public final class MoveSuspensions {
    /** A look and a report come before the first word of an outage. */
    private static final Duration AFTER_A_FAILED_LOOK = WhenDown.SUSPEND_AFTER.minusMillis(300);

    /** An agent calls it an outage only once a delivery has hung for the other half. */
    private static final Duration AFTER_A_HUNG_DELIVERY = WhenDown.SUSPEND_AFTER.dividedBy(2);

    static final String MAY_BE_LOST = "writes_may_be_lost";
    private static final String SUSPEND = "suspend";

    private MoveSuspensions() {}

    /** The suspensions that the agents' latest word calls for. */
    public static List<Input> due(State state, Progress progress) {
        return state.datasets().values().stream()
                .<Input>mapMulti((dataset, inputs) -> {
                    List<Integer> links = dataset.shards().stream()
                            .filter(link -> maySuspend(dataset, link) && isLost(dataset, link, progress))
                            .map(ShardRecord::number)
                            .toList();
                    if (!links.isEmpty()) {
                        inputs.accept(new Input.Suspend(
                                dataset.name(), dataset.running().layoutId(), links));
                    }
                })
                .toList();
    }

    private static boolean isLost(Dataset dataset, ShardRecord link, Progress progress) {
        return progress.of(dataset.name(), link.number())
                .filter(heard -> heard.recent()
                        && !link.intent().epoch().isAfter(heard.ordersEpoch())
                        && heard.figures().waitsFor(Blocker.MIRROR_UNAVAILABLE))
                .filter(heard -> heard.lasted()
                                .compareTo(
                                        heard.reach() == Progress.Reach.ALL
                                                ? AFTER_A_HUNG_DELIVERY
                                                : AFTER_A_FAILED_LOOK)
                        >= 0)
                .isPresent();
    }

    public static void unasked(Draft draft, Input.Suspend due) {
        Dataset dataset = draft.state().datasets().get(due.dataset());
        if (dataset != null && dataset.moving() && dataset.running().layoutId().equals(due.layout())) {
            order(
                    draft,
                    dataset,
                    link -> maySuspend(dataset, link)
                            && Links.ofSameOldShard(dataset, link)
                                    .anyMatch(lost -> due.links().contains(lost.number()) && maySuspend(dataset, lost)),
                    MoveSuspensions::trustedRunAlone,
                    SUSPEND,
                    "the new store is out of reach");
        }
    }

    /** The steps that follow from the links' reports. */
    static void advance(Draft draft, String name) {
        order(
                draft,
                draft.state().dataset(name),
                link -> Links.awaitsNewStore(link)
                        && !trustedRunAlone(link)
                                .equals(Objects.requireNonNull(link.intent().readmit())
                                        .boot()),
                MoveSuspensions::trustedRunAlone,
                SUSPEND,
                "the old server has restarted, with all that the new store has");
        followSiblings(draft, draft.state().dataset(name));
        Dataset dataset = draft.state().dataset(name);
        Function<ShardRecord, String> seenRuns =
                link -> Objects.requireNonNull(link.seen().facts()).boot();
        Predicate<ShardRecord> back = link -> readmitsWhileOpen(dataset, link) && isBack(link);
        Predicate<ShardRecord> due = link -> readmitsWhileOpen(dataset, link)
                && dataset.running().detachAgain() == null
                && Links.ofSameOldShard(dataset, link).anyMatch(back)
                && Links.ofSameOldShard(dataset, link).allMatch(back.or(each -> !isAway(dataset, each)));
        Predicate<ShardRecord> restarted =
                link -> Links.ofSameOldShard(dataset, link).anyMatch(back.and(each -> !Links.isSuspended(each)));
        order(draft, dataset, due.and(restarted), seenRuns, SUSPEND, "the new store has restarted");
        order(draft, dataset, due.and(restarted.negate()), seenRuns, "catch_up", "the new store is back");
        attach(draft, draft.state().dataset(name));
    }

    /** For a link that has been readmitted or attached beside a suspended one, or that release 0.7 left mirrored. */
    private static void followSiblings(Draft draft, Dataset dataset) {
        order(
                draft,
                dataset,
                link -> maySuspend(dataset, link)
                        && link.mirrored()
                        && Links.ofSameOldShard(dataset, link)
                                .anyMatch(lost -> Links.awaitsNewStore(lost)
                                        && lost.servers().newIsLost()),
                MoveSuspensions::trustedRunAlone,
                SUSPEND,
                "another of the old shard's new shards is out of reach");
    }

    /** Whether it is suspended for its new store's outage, or is about to be. */
    private static boolean isAway(Dataset dataset, ShardRecord link) {
        return Links.awaitsNewStore(link) || (link.servers().newIsLost() && maySuspend(dataset, link));
    }

    /** No store can tell whether an old server that restarts during a suspension still has the writes with one copy. */
    static void notePossibleLoss(Draft draft, Dataset before) {
        if (!before.moving() || !before.isIn(MigrationOrders.Stage.MIRRORING)) {
            return;
        }
        Dataset now = draft.state().dataset(before.name());
        List<String> names = before.namesOf(link -> hasWritesWithOneCopy(link)
                && !Links.isHeld(before, link)
                && !Links.latestRun(now, now.shards().get(link.number())).equals(Links.latestRun(before, link)));
        if (!names.isEmpty()) {
            draft.audit(
                    Draft.CONTROLLER,
                    MAY_BE_LOST,
                    before.running().name(),
                    before.epoch(),
                    ShardBlockers.names(names) + ": the old server restarted while store "
                            + before.running().plan().store() + " was suspended; if it came back from a backup or a"
                            + " standby that lagged, the writes of the suspension that its disk lacks are lost");
        }
    }

    private static boolean hasWritesWithOneCopy(ShardRecord link) {
        ShardFacts facts = link.seen().facts();
        return Links.isSuspended(link)
                || (facts != null && facts.move() != null && facts.move().suspended());
    }

    /** For {@code status}: the latest such restart in this move. */
    public static Optional<String> possibleLoss(State state, Dataset dataset) {
        return latest(state, dataset, MAY_BE_LOST);
    }

    /** Whether any link of this move has gone on without the new store, other than by its present detach. */
    static boolean hasHadOneCopy(State state, Dataset dataset) {
        return dataset.running().move().detachedAt() != null
                || latest(state, dataset, SUSPEND).isPresent();
    }

    static Optional<String> latest(State state, Dataset dataset, String action) {
        Migration migration = dataset.running();
        return state.audit().changes().reversed().stream()
                .filter(entry -> entry.action().equals(action)
                        && entry.subject().equals(migration.name())
                        && entry.epoch().value() >= migration.layoutId().value())
                .findFirst()
                .map(entry -> "at " + entry.at() + ", " + entry.detail());
    }

    /** Whether the reported run of the old server has every write that the new store has, which is all that a readmit could give it. */
    static boolean holdsAll(ShardRecord link, ShardReport report) {
        Epoch since = link.intent().awaySince();
        MoveFacts ofBoth = report.facts() == null ? null : report.facts().move();
        Epoch onDisk = ofBoth == null ? report.oldEpoch() : ofBoth.oldDiskAt();
        return since != null
                && onDisk != null
                && !since.isAfter(onDisk)
                && !onDisk.isAfter(link.intent().epoch());
    }

    static String trustedRunAlone(ShardRecord link) {
        return ShardFacts.bootOfLink(link.servers().trustedBoot(), "");
    }

    /** Whether it is a catch-up that answers what this link last reported, rather than a readmit, which would close it. */
    static boolean readmitsWhileOpen(Dataset dataset, ShardRecord link) {
        ShardFacts facts = link.seen().facts();
        return facts != null
                && isEligible(dataset, link)
                && ShardFacts.oldBootOf(facts.boot()).equals(link.servers().trustedBoot())
                // The first readmit only attaches the empty mirror.
                && link.intent().epoch().value() > dataset.running().layoutId().value();
    }

    /** Only a look that shows the suspension can have been made after the new store was lost. */
    private static boolean isBack(ShardRecord link) {
        ShardFacts facts = Objects.requireNonNull(link.seen().facts());
        return Links.awaitsNewStore(link)
                ? facts.epoch().equals(link.intent().epoch()) && !link.servers().newIsLost()
                : Reports.needsReadmit(link);
    }

    private static boolean maySuspend(Dataset dataset, ShardRecord link) {
        return isEligible(dataset, link) && !Links.isHeld(dataset, link) && !Links.awaitsNewStore(link);
    }

    private static boolean isEligible(Dataset dataset, ShardRecord link) {
        return dataset.moving()
                && dataset.isIn(MigrationOrders.Stage.MIRRORING)
                && (Links.isSuspended(link)
                        ? dataset.running().hasNeverCutOver(link.number())
                        : dataset.running().plan().whenDown() == WhenDown.SUSPEND
                                && Links.ofSameOldShard(dataset, link)
                                        .allMatch(each -> dataset.running().hasNeverCutOver(each.number())));
    }

    private static void order(
            Draft draft,
            Dataset dataset,
            Predicate<ShardRecord> links,
            Function<ShardRecord, String> runs,
            String action,
            String why) {
        List<String> names = dataset.namesOf(links);
        if (names.isEmpty()) {
            return;
        }
        Epoch epoch =
                draft.raise(dataset.name(), links, (link, next) -> link.intent().suspending(runs.apply(link), next));
        Migration migration = dataset.running();
        if (migration.orders().repair() != null
                && !dataset.shards().stream().filter(links).allMatch(Links::isSuspended)) {
            // These links will run the round again, and nobody has asked them to repair what they find then.
            draft.emit(new Event.MigrationSet(migration.withRound(migration.verifyRound())));
        }
        draft.audit(
                Draft.CONTROLLER,
                action,
                migration.name(),
                epoch,
                ShardBlockers.names(names) + ": " + why + "; until it has caught up, " + Links.oneCopy(dataset));
    }

    private static void attach(Draft draft, Dataset dataset) {
        Predicate<ShardRecord> caughtUp =
                link -> Links.isSuspended(link) && !Links.awaitsNewStore(link) && link.mirrored();
        Map<Integer, Intent> intents = new TreeMap<>();
        dataset.shards().stream()
                .filter(caughtUp)
                .forEach(link -> intents.put(link.number(), link.intent().caughtUp()));
        if (!intents.isEmpty()) {
            draft.emit(new Event.IntentsSet(dataset.name(), dataset.epoch(), intents));
            draft.audit(
                    Draft.CONTROLLER,
                    "attach",
                    dataset.running().name(),
                    dataset.epoch(),
                    ShardBlockers.names(dataset.namesOf(caughtUp)) + " caught up; each write has two copies again");
        }
    }

    /** For {@code status}, beside the other writes that are outside the promise of two copies. */
    public static List<String> notes(Dataset dataset) {
        List<String> links = dataset.namesOf(Links::isSuspended);
        return links.isEmpty()
                ? List.of()
                : List.of("on " + ShardBlockers.names(links) + ", " + Links.oneCopy(dataset) + ", until store "
                        + dataset.running().plan().store() + " has caught up");
    }
}
