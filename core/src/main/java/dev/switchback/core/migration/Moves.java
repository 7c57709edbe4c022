package dev.switchback.core.migration;

import dev.switchback.core.cluster.Stores;
import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.gates.Gates;
import dev.switchback.core.gates.Subject;
import dev.switchback.core.query.Groups;
import dev.switchback.core.query.Links;
import dev.switchback.core.query.NameRules;
import dev.switchback.core.query.Recoveries;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.EndedMigration;
import dev.switchback.core.state.Ending;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Intent;
import dev.switchback.core.state.Migration;
import dev.switchback.core.state.Servers;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.core.state.Sighting;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.Leftovers;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MoveOrders;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.spec.DirectSql;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Link;
import dev.switchback.protocol.spec.MoveDesign;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.protocol.spec.WhenDown;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The start and the end of a move, at which a dataset's shards are split into links and joined again. */
public final class Moves {
    private static final int MAX_LINKS = 1024;

    private Moves() {}

    /** A move that allows direct SQL goes on doing so, since the file of one that an earlier release began does not say it. */
    static void requireSameChoice(Dataset dataset, Plan plan, DirectSql given) {
        if (given.allow()
                && dataset.moving()
                && dataset.running().move().design().portOnly()) {
            throw NameRules.planDiffers(plan.migration());
        }
    }

    /** The store that the plan moves to, or null if it stays in the dataset's own. */
    static @Nullable StoreSpec target(State state, Dataset dataset, Plan plan) {
        if (plan.store().equals(dataset.store().name())) {
            if (dataset.layout().holdsAGroup()) {
                Groups.requirePlainMove(plan, null);
            }
            if (plan.placement() != null || plan.detachAfter() != null || plan.whenDown() == WhenDown.WAIT) {
                throw ProblemException.refused(
                        "not_a_move",
                        (plan.placement() != null
                                        ? "placement"
                                        : plan.detachAfter() != null ? "detach_after" : "when_down")
                                + " is for a move, and " + dataset.name() + " is already in store " + plan.store(),
                        "leave it out, or name another store");
            }
            return null;
        }
        IndexVerbs.requireAbleToFollow(state, dataset);
        StoreSpec target = state.stores().get(plan.store());
        if (target == null) {
            throw ProblemException.refused(
                    "no_such_store",
                    "there is no store named " + plan.store(),
                    "define it in the plan, or run: switchback store " + plan.store() + " URL...");
        }
        if (dataset.layout().holdsAGroup()) {
            Groups.requirePlainMove(plan, target);
        }
        Stores.refuseSharedShards(dataset.store(), target);
        Datasets.refuseTakenTables(
                state,
                target.name(),
                dataset.layout().successor(dataset.layout().id(), plan).tables());
        Gates.require(Gates.unreported(Subject.of(dataset), _ -> true));
        // The design will have this rule and size, so too many links are refused before any server is inspected.
        Slicing old = dataset.slicing();
        Placement.Rule rule =
                plan.placement() == null ? old.rule() : plan.placement().rule();
        linked(
                old,
                new Slicing(
                        old.keyColumns(),
                        old.column(),
                        old.type(),
                        rule,
                        List.of(),
                        target.shards().size(),
                        null));
        return target;
    }

    /** Each link takes on the published routes of its old shard, whose reported run is the first to be trusted. */
    static void split(Draft draft, Dataset dataset, MoveDesign design) {
        Slicing slicing = linked(dataset.slicing(), design.slicing());
        List<ShardRecord> links = IntStream.range(0, slicing.routedShards())
                .mapToObj(number -> {
                    ShardRecord old = dataset.shards().get(slicing.link(number).from());
                    String boot = Objects.requireNonNull(old.seen().facts()).boot();
                    return new ShardRecord(
                            number,
                            new Intent(old.intent().epoch(), old.intent().routes(), null),
                            Sighting.awaited(old.seen().routes(), new Servers(boot, boot, Epoch.NONE, false)));
                })
                .toList();
        draft.emit(new Event.Reshaped(dataset.name(), dataset.store(), slicing, links));
    }

    /** Takes each move past any end that it has reached. A report may bring it there, and so may a command. */
    public static void advance(Draft draft) {
        for (Dataset dataset : draft.state().datasets().values()) {
            if (Recoveries.awaits(draft.state(), dataset.name())) {
                continue;
            }
            if (dataset.ending() != null) {
                finishIfCleared(draft, dataset, dataset.ending());
            } else if (dataset.moving()) {
                endIfAlone(draft, dataset);
            }
        }
    }

    /** Ends a move that is being contracted or removed, once no link needs the store that will be left. */
    private static void endIfAlone(Draft draft, Dataset dataset) {
        Migration migration = dataset.running();
        if (migration.orders().stage() == MigrationOrders.Stage.CONTRACTING) {
            if (dataset.shards().stream().allMatch(ShardRecord::alone)) {
                end(draft, dataset, true);
            }
        } else if (migration.removing()
                // A link that has lost our schema must not bar the way to a release. But its server may have lost the
                // records too, so it passes only in a run that is trusted.
                && dataset.shards().stream()
                        .allMatch(link -> link.alone() || (link.released() && !Links.isHeld(dataset, link)))) {
            end(draft, dataset, false);
        }
    }

    /** The migration has ended once each shard is ordinary again, and has cleared its share of the other store. */
    private static void finishIfCleared(Draft draft, Dataset dataset, Ending ending) {
        if (dataset.shards().stream().allMatch(shard -> isCleared(shard, ending))) {
            draft.emit(new Event.EndingSet(dataset.name(), null));
            Milestones.noteEnd(
                    draft, dataset, Objects.requireNonNull(draft.state().ended().get(ending.migration())));
        }
    }

    /** Leaves whatever has not yet been dropped from the other store, which may be gone for good. */
    static Outcome stopClearing(Draft draft, Dataset dataset) {
        Ending ending = Objects.requireNonNull(dataset.ending());
        String message = "what remains of " + dataset.name() + " in store "
                + ending.dropped().store() + " is left there";
        if (ending.leftovers() == null) {
            return Outcome.alreadySo(message, dataset.epoch());
        }
        draft.emit(new Event.EndingSet(dataset.name(), ending.withLeftovers(null)));
        return Outcome.changed(message, dataset.epoch());
    }

    private static boolean isCleared(ShardRecord shard, Ending ending) {
        ShardFacts facts = shard.seen().facts();
        return shard.released()
                || (facts != null && shard.reported() && (facts.move() == null || ending.leftovers() == null));
    }

    private static @Nullable Epoch aloneAt(Dataset dataset) {
        if (!dataset.shards().stream().allMatch(ShardRecord::alone)) {
            return null;
        }
        return dataset.shards().stream()
                .flatMap(link -> link.seen().routes().stream())
                .map(Route::epoch)
                .min(Comparator.comparingLong(Epoch::value))
                .orElseThrow();
    }

    static void end(Draft draft, Dataset dataset, boolean contracted) {
        Migration migration = dataset.running();
        MoveOrders move = migration.move();
        Layout kept = contracted ? migration.orders().layout() : dataset.layout();
        Layout dropped = contracted ? dataset.layout() : migration.orders().layout();
        Slicing slicing =
                contracted ? move.design().slicing() : dataset.slicing().towards(null);
        Map<Integer, Epoch> published = new TreeMap<>();
        for (ShardRecord shard : dataset.shards()) {
            Link link = dataset.slicing().link(shard.number());
            shard.seen()
                    .routes()
                    .forEach(route -> published.merge(contracted ? link.to() : link.from(), route.epoch(), Epoch::max));
        }
        List<ShardRecord> shards = published.entrySet().stream()
                .map(shard -> {
                    List<Route> routes =
                            Collections.nCopies(slicing.bucketsPerShard(), new Route(shard.getValue(), kept.id()));
                    return new ShardRecord(
                            shard.getKey(), new Intent(shard.getValue(), routes, null), Sighting.awaited(routes, null));
                })
                .toList();
        draft.emit(new Event.Reshaped(dataset.name(), contracted ? move.store() : dataset.store(), slicing, shards));
        Epoch epoch = draft.raiseAll(dataset.name());
        draft.emit(new Event.MigrationEnded(
                new EndedMigration(
                        migration.plan(),
                        contracted,
                        epoch,
                        dataset.slices(),
                        migration.orders().throttle(),
                        null),
                kept));
        Leftovers leftovers = migration.detach() != null && migration.detach().then() == Migration.Detach.Then.ABANDON
                ? null
                : new Leftovers(
                        contracted ? dataset.store() : move.store(),
                        move.design(),
                        migration.layoutId(),
                        contracted,
                        aloneAt(dataset));
        draft.emit(new Event.EndingSet(
                dataset.name(),
                new Ending(
                        migration.name(),
                        dropped,
                        leftovers,
                        !contracted && migration.orders().cancelBlockers())));
        draft.audit(
                Draft.CONTROLLER,
                "move_ended",
                migration.name(),
                epoch,
                dataset.name() + " is in store " + kept.store() + " alone; store " + dropped.store()
                        + (leftovers == null ? " is left as it is" : " is being cleared"));
    }

    private static Slicing linked(Slicing old, Slicing target) {
        Slicing slicing = old.towards(target);
        if (slicing.routedShards() > MAX_LINKS) {
            throw ProblemException.refused(
                    "too_many_links",
                    "moving from " + old.shards() + " shards to " + target.shards() + " pairs them in "
                            + slicing.routedShards() + " links, and the limit is " + MAX_LINKS,
                    "keep the placement rule, and choose a number of shards that shares a large factor with "
                            + old.shards());
        }
        return slicing;
    }
}
