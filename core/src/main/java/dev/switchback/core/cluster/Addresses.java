package dev.switchback.core.cluster;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.LostEpochs;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.decision.Views;
import dev.switchback.core.query.Checks;
import dev.switchback.core.query.Progress;
import dev.switchback.core.query.Recoveries;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.core.state.Sighting;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.orders.HeldAddresses;
import dev.switchback.protocol.orders.Orders;
import dev.switchback.protocol.spec.Link;
import dev.switchback.protocol.spec.StoreSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Changing a shard's URL. Whatever server answers there has a run of its own, so it is readmitted as after a restart. */
public final class Addresses {
    private static final Pattern HOSTS_AND_DATABASE = Pattern.compile("://(?:[^@/]*@)?([^/?]*)([^?]*)");
    private static final Pattern TLS_MODE = Pattern.compile("[?&](?:sslmode=[^&]|ssl=true|sslrootcert=system)");
    private static final String READDRESS = "readdress";

    private Addresses() {}

    private record Named(StoreSpec store, int shard) {
        String name() {
            return store.shardName(shard);
        }

        String url() {
            return store.shards().get(shard);
        }

        StoreSpec storeWith(String url) {
            List<String> urls = new ArrayList<>(store.shards());
            urls.set(shard, url);
            return new StoreSpec(store.name(), List.copyOf(urls));
        }
    }

    public static Outcome change(Draft draft, Command.Readdress command) {
        Named shard = find(draft.state(), command.shard());
        if (shard.url().equals(command.url())) {
            return Outcome.alreadySo(shard.name() + " is already at " + command.url(), Epoch.NONE);
        }
        StoreSpec store = shard.storeWith(command.url());
        Checks.store(store);
        if (TLS_MODE.matcher(shard.url()).find()
                && !TLS_MODE.matcher(command.url()).find()) {
            throw ProblemException.refused(
                    "sslmode_missing",
                    shard.name() + "'s present URL says how its server is checked, and the new one does not",
                    "carry over the sslmode and sslrootcert of " + shard.url() + ", or name another sslmode");
        }
        all(draft.state())
                .filter(other -> other.store().equals(shard.store()) || isInUse(draft.state(), other.store()))
                .filter(other -> overlap(other.url(), command.url()) && !overlap(other.url(), shard.url()))
                .findAny()
                .ifPresent(other -> {
                    throw ProblemException.refused(
                            "shard_shared",
                            "that URL names the database of " + other.name(),
                            "give the address of " + shard.name() + "'s own server");
                });
        draft.emit(new Event.Readdressed(store));
        draft.state().datasets().values().stream()
                .filter(dataset -> dataset.store().equals(store) && !dataset.moving())
                .forEach(dataset -> forgetAddress(draft, dataset, shard.shard()));
        return Outcome.changed(shard.name() + " is now at " + command.url(), Epoch.NONE);
    }

    /** The orders, with what an agent will need for {@link #recall}. */
    public static Orders orders(State state) {
        return Views.orders(state).with(Recoveries.pastOf(state, Set.of(READDRESS)));
    }

    /** The URLs of which this agent, which has kept running through a recovery, knows later than the state does. */
    public static List<Command.Readdress> forgotten(State state, HeldAddresses held) {
        return all(state)
                .filter(shard -> held.urls().containsKey(shard.name())
                        && Recoveries.isOutdatedBy(held.past(), state, shard.name(), Set.of(READDRESS))
                        && held.past()
                                .changedAfter(
                                        shard.name(),
                                        state.audit().lastAt(shard.store().name(), Set.of("define_store"))))
                .map(shard -> new Command.Readdress(
                        shard.name(), Objects.requireNonNull(held.urls().get(shard.name()))))
                .toList();
    }

    /** Each entry is dated as the lost command was, so the latest word wins in whatever order the agents speak. */
    public static void recall(Draft draft, HeldAddresses held) {
        for (Command.Readdress lost : forgotten(draft.state(), held)) {
            Named shard = find(draft.state(), lost.shard());
            if (!shard.url().equals(lost.url())) {
                draft.emit(new Event.Readdressed(shard.storeWith(lost.url())));
            }
            draft.auditAsOf(
                    Objects.requireNonNull(held.past().changedAt().get(lost.shard())),
                    READDRESS,
                    lost.shard(),
                    lost.shard() + " is at " + lost.url() + ", as an agent had it before the recovery");
        }
    }

    /** Two primaries would each take some of the writes, so a server that still answers may not be left behind. */
    public static void refuseWhileOldServerAnswers(State state, Progress progress, Command.Readdress command) {
        Named named = find(state, command.shard());
        if (overlap(named.url(), command.url())) {
            return;
        }
        for (Dataset dataset : state.datasets().values()) {
            for (ShardRecord shard : dataset.shards()) {
                Link link = dataset.slicing().link(shard.number());
                boolean isOld = dataset.store().equals(named.store()) && link.from() == named.shard();
                boolean isNew = dataset.moving()
                        && dataset.running().move().store().equals(named.store())
                        && link.to() == named.shard();
                // A server that has lost our schema takes no routed write, so the wrong address can be put right.
                if ((isOld || isNew)
                        && !dataset.lostSchema(shard)
                        && progress.of(dataset.name(), shard.number())
                                .filter(heard -> heard.recent()
                                        && heard.reach() != Progress.Reach.ALL
                                        && (isNew || heard.reach() == Progress.Reach.NONE))
                                .isEmpty()) {
                    throw ProblemException.refused(
                            "old_server_answers",
                            "no agent has found " + named.name() + " out of reach at its present address",
                            "stop that server first, or keep it among the URL's hosts");
                }
            }
        }
    }

    private static boolean isInUse(State state, StoreSpec store) {
        return state.datasets().values().stream()
                .flatMap(dataset -> Views.layouts(dataset).stream())
                .anyMatch(layout -> layout.store().equals(store.name()));
    }

    private static Named find(State state, String shard) {
        return all(state)
                .filter(each -> each.name().equals(shard))
                .findAny()
                .orElseThrow(() -> Checks.unknown("shard", shard));
    }

    private static Stream<Named> all(State state) {
        return state.stores().values().stream()
                .flatMap(store -> IntStream.range(0, store.shards().size()).mapToObj(shard -> new Named(store, shard)));
    }

    private static boolean overlap(String one, String other) {
        return !Collections.disjoint(databases(one), databases(other));
    }

    private static List<String> databases(String url) {
        Matcher parts = HOSTS_AND_DATABASE.matcher(url);
        Checks.require(parts.find(), "bad_store", "expected a URL like postgresql://user@host:5432/database");
        return Stream.of(parts.group(1).toLowerCase(Locale.ROOT).split(","))
                .map(host -> host.replaceFirst(":5432$", "") + parts.group(2))
                .toList();
    }

    /**
     * The epoch that halted a dataset may have been another system's, at a wrong address. The readmit names no run, and only
     * has late looks at that address count for nothing.
     */
    static void forgetAddress(Draft draft, Dataset dataset, int number) {
        ShardRecord shard = dataset.shards().get(number);
        if (shard.aheadOfLog()
                && !Recoveries.awaits(draft.state(), dataset.name())
                && dataset.shards().stream().filter(ShardRecord::aheadOfLog).count() == 1) {
            Epoch epoch = LostEpochs.leap(draft, dataset, dataset.nameOf(shard) + " has another address");
            draft.emit(new Event.IntentsSet(
                    dataset.name(), epoch, Map.of(number, shard.intent().admitting("", epoch))));
            draft.emit(new Event.ShardsSeen(
                    dataset.name(), Map.of(number, Sighting.awaited(shard.seen().routes(), null))));
        }
    }
}
