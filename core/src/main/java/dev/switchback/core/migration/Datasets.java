package dev.switchback.core.migration;

import dev.switchback.core.cluster.Stores;
import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Findings;
import dev.switchback.core.decision.LostEpochs;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.decision.Views;
import dev.switchback.core.gates.Gates;
import dev.switchback.core.gates.ServiceGate;
import dev.switchback.core.query.Checks;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Ending;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Intent;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.core.state.Sighting;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.spec.DatasetSpec;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.protocol.spec.TableSpec;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adopting and releasing datasets. */
public final class Datasets {
    private Datasets() {}

    public static Outcome adopt(Draft draft, Command.Adopt adopt, @Nullable Findings findings) {
        DatasetSpec spec = adopt.dataset();
        Checks.plainName("a dataset", spec.name());
        if (adopt.store() != null) {
            Stores.define(draft, adopt.store());
        }
        State state = draft.state();
        StoreSpec store = state.stores().get(spec.store());
        if (store == null) {
            throw Checks.unknown("store", spec.store());
        }
        Dataset existing = state.datasets().get(spec.name());
        if (existing != null) {
            return adoptAgain(existing, spec);
        }
        refuseTakenTables(state, spec.store(), spec.tables());
        return Outcome.onceAnswered(
                new Outcome.InspectDataset(new Inspection.OfDataset(store, spec)), findings, found -> {
                    Slicing slicing = Objects.requireNonNull(found.slicing());
                    Epoch epoch = LostEpochs.beforeAdoption(state, spec.name()).next();
                    Layout layout = Layout.adopted(LayoutId.addedAt(epoch), spec);
                    List<Route> routes = Collections.nCopies(slicing.bucketsPerShard(), new Route(epoch, layout.id()));
                    List<ShardRecord> shards = IntStream.range(0, store.shards().size())
                            .mapToObj(number -> new ShardRecord(
                                    number, new Intent(epoch, routes, null), Sighting.awaited(routes, null)))
                            .toList();
                    draft.emit(new Event.Adopted(new Dataset(
                            spec,
                            store,
                            slicing,
                            epoch,
                            DatasetOrders.Stage.ADOPTING,
                            epoch,
                            new Dataset.Reported(Epoch.NONE, draft.now()),
                            layout,
                            null,
                            shards,
                            epoch,
                            null)));
                    return Outcome.changed("adopting " + spec.name() + " in store " + store.name(), epoch);
                });
    }

    public static Outcome release(Draft draft, String name) {
        Dataset dataset = draft.state().datasets().get(name);
        if (dataset == null) {
            Epoch last = draft.state().releasedEpochs().get(name);
            if (draft.state().search().indexes().containsKey(name)
                    || (last == null && IndexVerbs.wasReleased(draft.state(), name))) {
                return IndexVerbs.release(draft, name, false);
            }
            if (last == null) {
                throw Checks.unknown("dataset", name);
            }
            return Outcome.alreadySo(name + " is already released", last);
        }
        if (dataset.stage() == DatasetOrders.Stage.RELEASING) {
            return Outcome.alreadySo(name + " is already being released", dataset.epoch());
        }
        if (dataset.moving() || !Contracts.giveUpStranded(draft, dataset, List.of())) {
            refuseIfMigrating(dataset);
        }
        IndexVerbs.refuseIfIndexed(draft.state(), dataset, "which needs its versions");
        Gates.require(ServiceGate.againstRelease(draft.state(), dataset));
        Recovery.endForRelease(draft, draft.state().dataset(name));
        draft.emit(new Event.StageEntered(name, DatasetOrders.Stage.RELEASING));
        return Outcome.changed("releasing " + name, draft.raiseAll(name));
    }

    static void refuseIfMigrating(Dataset dataset) {
        if (dataset.ending() != null) {
            String move = dataset.ending().migration();
            throw ProblemException.refused(
                    "migration_running",
                    "migration " + move + " is still ending on " + dataset.name(),
                    "run: switchback status " + move);
        }
        if (dataset.migration() != null) {
            String migration = dataset.migration().name();
            throw ProblemException.refused(
                    "migration_running",
                    "migration " + migration + " is running on " + dataset.name(),
                    "finish it, or run: switchback rollback --all " + migration);
        }
    }

    /** Refuses tables that a dataset of this store has, is migrating to, or is about to drop. */
    static void refuseTakenTables(State state, String store, List<TableSpec> wanted) {
        Set<String> names = wanted.stream().map(Datasets::identity).collect(Collectors.toSet());
        for (Dataset other : state.datasets().values()) {
            Optional<TableSpec> taken = Stream.concat(
                            Views.layouts(other).stream(),
                            Stream.ofNullable(other.ending()).map(Ending::dropped))
                    .filter(layout -> layout.store().equals(store))
                    .flatMap(layout -> layout.tables().stream())
                    .filter(table -> names.contains(identity(table))
                            || wanted.stream().anyMatch(each -> takesIn(each, table) || takesIn(table, each)))
                    .findFirst();
            if (taken.isPresent()) {
                throw ProblemException.refused(
                        "table_taken",
                        (taken.get().equals(TableSpec.EVERY_TABLE)
                                        ? "every table"
                                        : "table " + taken.get().name()) + " belongs to dataset " + other.name(),
                        "leave it out, or release that dataset");
            }
        }
    }

    private static boolean takesIn(TableSpec many, TableSpec table) {
        if (!many.standsForMany()) {
            return false;
        }
        String name = identity(table);
        return many.equals(TableSpec.EVERY_TABLE)
                || identity(many).equals(name.substring(0, name.indexOf('.') + 1) + "*");
    }

    private static Outcome adoptAgain(Dataset existing, DatasetSpec spec) {
        if (existing.stage() == DatasetOrders.Stage.RELEASING) {
            throw ProblemException.refused(
                    "dataset_releasing", spec.name() + " is still being released", "adopt it once that has finished");
        }
        if (!existing.spec().equals(spec) && !describes(spec, existing)) {
            throw ProblemException.refused(
                    "dataset_differs",
                    spec.name() + " is already adopted with another definition",
                    "release it first, or use another name");
        }
        return Outcome.alreadySo(
                spec.name() + " is already adopted"
                        + (spec.store().equals(existing.store().name())
                                ? ""
                                : ", and has moved to store " + existing.store().name()),
                existing.epoch());
    }

    /** Whether the file is the one that the dataset would be adopted with now, after a move. */
    private static boolean describes(DatasetSpec spec, Dataset dataset) {
        Slicing slicing = dataset.slicing();
        Placement placement =
                new Placement(slicing.keyColumns().get(slicing.column()), slicing.rule(), slicing.bounds());
        return spec.store().equals(dataset.store().name())
                && !spec.store().equals(dataset.spec().store())
                && spec.tables().equals(dataset.layout().tables())
                && (spec.placement() == null
                        ? slicing.shards() == 1
                        : spec.placement().equals(placement));
    }

    /** One spelling for the usual ways to write a table's name. Only the store knows its search path. */
    private static String identity(TableSpec table) {
        String[] parts = table.name().split("\"", -1);
        for (int unquoted = 0; unquoted < parts.length; unquoted += 2) {
            parts[unquoted] = parts[unquoted].toLowerCase(Locale.ROOT);
        }
        return String.join("", parts).replaceFirst("^public\\.", "");
    }
}
