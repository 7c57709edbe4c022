package dev.switchback.core.migration;

import dev.switchback.core.cluster.Agents;
import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.gates.Gates;
import dev.switchback.core.query.DiskDoubt;
import dev.switchback.core.query.Links;
import dev.switchback.core.query.Next;
import dev.switchback.core.query.Progress;
import dev.switchback.core.query.ShardBlockers;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Migration;
import dev.switchback.core.state.Servers;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.core.state.Sighting;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.ShardFacts;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Going on without a move's new store. The old store holds every acknowledged write only in a
 * run under which its link has reported an intent, so a detach names that run, and any other needs a readmit or an operator's word.
 */
public final class Detaches {

    private Detaches() {}

    /** The detaches that plans ask for now, by the agents' latest word. */
    public static List<Input> due(State state, Progress progress) {
        if (Agents.awaitUpgrade(state)) {
            return List.of();
        }
        return state.datasets().values().stream()
                .filter(dataset -> policy(dataset)
                        .filter(limit -> new Work(dataset, progress).newStoreLostFor(limit))
                        .isPresent())
                .<Input>map(dataset ->
                        new Input.Detach(dataset.name(), dataset.running().layoutId()))
                .toList();
    }

    /** How long the new store may be out of reach, if the plan has a limit and a detach would be accepted. */
    static Optional<Duration> policy(Dataset dataset) {
        return dataset.isIn(MigrationOrders.Stage.MIRRORING)
                ? Optional.ofNullable(dataset.running().plan().detachAfter())
                        .filter(_ ->
                                gate(dataset).isEmpty() && Gates.health(dataset).isEmpty())
                : Optional.empty();
    }

    public static void unasked(Draft draft, Input.Detach due) {
        Dataset dataset = draft.state().datasets().get(due.dataset());
        if (dataset != null
                && policy(dataset).isPresent()
                && dataset.running().layoutId().equals(due.layout())) {
            Migration migration = dataset.running();
            Epoch epoch = begin(draft, dataset, migration, Migration.Detach.Then.STAY);
            draft.audit(
                    Draft.CONTROLLER,
                    "detach",
                    migration.name(),
                    epoch,
                    "store " + migration.plan().store() + " has been out of reach for the plan's detach_after; "
                            + Links.oneCopy(dataset));
        }
    }

    /** Whether the command gives up one store's copy, and so must first know which old servers answer. */
    public static boolean needsOldServers(Dataset dataset, Command command) {
        return switch (command) {
            case Command.LeaveOldStore _ -> dataset.moving() && dataset.isIn(MigrationOrders.Stage.CONTRACTING);
            case Command.Rollback rollback -> givesUpTheNewStore(dataset, rollback);
            default -> false;
        };
    }

    /** A plain detach does not: it is lifted for an old server that comes back in another run. */
    private static boolean givesUpTheNewStore(Dataset dataset, Command.Rollback rollback) {
        return dataset.moving()
                && rollback.all()
                && !rollback.oldStoreLostNothing()
                && (dataset.isIn(MigrationOrders.Stage.MIRRORING)
                        || (dataset.isIn(MigrationOrders.Stage.DETACHED)
                                && !dataset.running().removing()
                                && !rollback.detach()));
    }

    /** {@code rollback --detach} or {@code --all}. A repeat may go further than the first did, and never less far. */
    static Outcome command(
            Draft draft, Dataset dataset, Migration flagged, Command.Rollback command, List<Integer> unreachable) {
        if (command.oldStoreLostNothing() && Recovery.endWithoutDetachedStore(draft, dataset)) {
            Dataset reconciled = draft.state().dataset(dataset.name());
            Outcome outcome = command(draft, reconciled, flagged, command, unreachable);
            return outcome instanceof Outcome.Accepted accepted
                            && accepted.reply().changed()
                    ? outcome
                    : Outcome.changed(
                            "the operator states that store " + dataset.store().name() + " lost nothing",
                            reconciled.epoch());
        }
        List<Blocker> doubts = gate(dataset);
        if (!command.oldStoreLostNothing()) {
            Gates.require(doubts);
        }
        if (givesUpTheNewStore(dataset, command)) {
            Gates.require(oldServerAway(dataset, unreachable));
        }
        if (!doubts.isEmpty()) {
            DoubtfulDisks.forgetAttained(draft, dataset, link -> Links.isHeld(dataset, link));
        }
        Migration.Detach.Then then = !command.all()
                ? Migration.Detach.Then.STAY
                : command.detach() ? Migration.Detach.Then.ABANDON : Migration.Detach.Then.CLEAR;
        Migration.Detach earlier = flagged.detach();
        if (earlier == null) {
            Recovery.endForDetach(draft, dataset, command.oldStoreLostNothing());
            begin(
                    draft,
                    dataset,
                    flagged.withDrainFirst(!command.detach()),
                    Collections.max(List.of(then, Objects.requireNonNullElse(flagged.detachAgain(), then))));
        } else {
            Migration next = (dataset.everyShardReported() && !command.all() && !flagged.removing()
                            ? flagged.withoutCancelling()
                            : flagged)
                    .withDrainFirst(flagged.move().drainFirst() && !command.detach())
                    .detached(new Migration.Detach(earlier.epoch(), Collections.max(List.of(earlier.then(), then))));
            if (next.equals(dataset.migration()) && doubts.isEmpty()) {
                return Outcome.alreadySo(
                        next.name() + " is already " + (next.removing() ? "being removed" : "detached"),
                        dataset.epoch());
            }
            draft.emit(new Event.MigrationSet(next));
            if (!doubts.isEmpty()) {
                openOldAlone(draft, dataset, link -> Links.isHeld(dataset, link));
            }
        }
        String message = command.all() || flagged.removing()
                ? "rolling back " + flagged.name() + ", and removing all that it added"
                        + (then == Migration.Detach.Then.ABANDON
                                ? " outside store " + flagged.plan().store()
                                : "")
                : "detaching store " + flagged.plan().store() + "; " + Links.oneCopy(dataset);
        return Outcome.changed(
                message
                        + (command.oldStoreLostNothing()
                                ? "; the operator states that store "
                                        + dataset.store().name() + " lost nothing"
                                : ""),
                draft.state().dataset(dataset.name()).epoch());
    }

    /** The move cannot end without that server, which may need the new store once it is back. */
    private static List<Blocker> oldServerAway(Dataset dataset, List<Integer> links) {
        return ShardBlockers.where(
                dataset,
                link -> links.contains(link.number()),
                Blocker.of(
                        "old_store_unreachable",
                        "the old server does not answer, and may come back lacking writes that only the new store has",
                        "bring it back, wait for the readmit, and run this again; --detach alone lets the other links go on"));
    }

    /** What refuses a detach or, once one is committed, keeps a store from applying it. */
    static List<Blocker> gate(Dataset dataset) {
        return ShardBlockers.of(
                dataset,
                link -> Links.isHeld(dataset, link),
                link -> List.of(Blocker.of(
                        "old_store_restarted",
                        Links.hasLostDetach(dataset, link)
                                ? DiskDoubt.BEFORE_THE_DETACH.inWords()
                                : DiskDoubt.about(dataset, link)
                                        .map(DiskDoubt::inWords)
                                        .orElse(DiskDoubt.RESTARTED),
                        wayPastTheGate(dataset))));
    }

    /** The statement gives up whatever only the new store has, so it is offered only where no readmit can come. */
    private static String wayPastTheGate(Dataset dataset) {
        String state = "if store " + dataset.store().name() + " lost nothing, run: "
                + Next.detachWithStatement(dataset.running().name());
        if (dataset.shards().stream()
                .anyMatch(
                        link -> Links.hasGoneBack(dataset, link) || DiskDoubt.BEFORE_THE_DETACH.holds(dataset, link))) {
            return "restore its latest backup from after the detach; or, to give up the writes since the detach and get the earlier ones from store "
                    + dataset.running().plan().store() + ", run: switchback start FILE; or, " + state;
        }
        if (dataset.running().detach() != null) {
            return "wait for the readmit; or, " + state;
        }
        if (dataset.shards().stream().anyMatch(dataset::lostSchema)) {
            return "restore a backup of the old server and wait for the readmit; or, " + state;
        }
        if (dataset.shards().stream()
                .anyMatch(link ->
                        DiskDoubt.BEFORE_THE_COPY.holds(dataset, link) || DiskDoubt.BOTH_BEHIND.holds(dataset, link))) {
            return "restore a later backup, and the link opens; or, to go on with what these disks have and give up the rest, run: "
                    + Next.acceptDisks(dataset.running().name());
        }
        if (dataset.shards().stream().anyMatch(link -> DiskDoubt.NEW_STORE_BLANK.holds(dataset, link))) {
            return "the new store is empty, so give it back its disk and wait for the readmit; or, " + state;
        }
        boolean newIsLost = dataset.shards().stream()
                .anyMatch(link -> Links.isHeld(dataset, link) && link.servers().newIsLost());
        return newIsLost
                ? "bring the new store back and wait for the readmit; or, " + state
                : "wait for the readmit, which gives it back what it lacks; status says if anything holds that up";
    }

    public static Blocker blocker(Dataset dataset) {
        return Blocker.of(
                "detached",
                "store " + dataset.running().plan().store() + " is detached, and is no longer written",
                "to attach it again, run: switchback start FILE, with the same plan");
    }

    static Epoch begin(Draft draft, Dataset dataset, Migration migration, Migration.Detach.Then then) {
        Epoch epoch = openOldAlone(draft, dataset, _ -> true);
        draft.emit(new Event.MigrationSet(migration.detached(new Migration.Detach(epoch, then))));
        return epoch;
    }

    /** Names the run that was last seen, which the gate has found trusted or an operator has vouched for. */
    private static Epoch openOldAlone(Draft draft, Dataset dataset, Predicate<ShardRecord> links) {
        Epoch epoch = draft.raise(
                dataset.name(),
                links,
                (link, next) -> link.intent()
                        .handing(_ -> true, dataset.layout().id(), next)
                        .admitting(ShardFacts.bootOfLink(Links.latestRun(dataset, link), ""), next));
        forgetFacts(draft, dataset, links);
        return epoch;
    }

    /** The next facts will have another boot, and that has no order against the last one. */
    public static void forgetFacts(Draft draft, Dataset dataset, Predicate<ShardRecord> links) {
        Map<Integer, Sighting> sightings = new TreeMap<>();
        for (ShardRecord link : dataset.shards().stream().filter(links).toList()) {
            Servers servers = link.servers();
            sightings.put(
                    link.number(),
                    Sighting.awaited(
                            link.seen().routes(),
                            new Servers(
                                    Links.latestRun(dataset, link),
                                    servers.trustedBoot(),
                                    servers.trustedAt(),
                                    false)));
        }
        draft.emit(new Event.ShardsSeen(dataset.name(), sightings));
    }
}
