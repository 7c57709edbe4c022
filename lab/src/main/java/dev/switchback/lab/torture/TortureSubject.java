package dev.switchback.lab.torture;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.ExpectedDocuments;
import dev.switchback.lab.data.LayoutStores;
import dev.switchback.lab.data.Resources;
import dev.switchback.lab.faults.Fault;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.load.Load;
import dev.switchback.lab.load.SearchLoad;
import dev.switchback.lab.load.Traffic;
import dev.switchback.protocol.operator.MigrationStatus;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Something that is migrated again and again. Each odd round leads back to where the even one before it began. */
sealed interface TortureSubject permits TortureSubject.Split, TortureSubject.Rebuild, TortureSubject.Move, Retype {
    String name();

    /** The text of the plan. Its name and window are replaced. */
    String plan(int round);

    /** Reads the layouts, for the checker. */
    void checkpoint(int round, Layouts layouts, MigrationStatus status, RecordedSuspensions suspensions);

    /** Where its root table is in that round. */
    default Table table(int round) {
        return new Table("employees", "employees", "name", DirectShards.MAIN, DirectShards.MAIN);
    }

    /** Whether its new layout is in another store, which may be lost or detached. */
    default boolean hasOwnStore() {
        return this instanceof Rebuild || this instanceof Move;
    }

    /** A percentage that it can be cut over to. */
    default int canary(int round, SplittableRandom random) {
        return random.nextInt(5, 75);
    }

    /** The kinds of fault that {@link Detours} can deal it. */
    List<Fault> detours();

    record Table(String dataset, String name, String textColumn, String oldStore, String newStore) {
        String partOf(String store) {
            return oldStore.equals(newStore)
                    ? "under the index"
                    : store.equals(oldStore) ? "in the old store" : "in the new store";
        }
    }

    /** Grows while its clients are served. */
    long served();

    /** A column is about to be added, which gives every record a new tag. */
    default void expectAlteration() {}

    /** The migration was started, or attached anew, at that epoch. */
    default void started(String migration, long epoch) {}

    /** Takes a step that begins and ends with the migration at rest. */
    default void take(Runnable step) {
        step.run();
    }

    /**
     * An old or empty disk that is promised to do no harm.
     *
     * @param part what the server is to the migration
     * @param ofOldStore it is a move's old store, which has the only copy while the new one is suspended
     */
    record Loss(String server, Fault kind, String part, boolean ofOldStore, Around around) {}

    /** Runs both halves of a {@link Loss}. */
    interface Around {
        Around NOTHING = (backUp, untilRestored) -> {
            backUp.run();
            untilRestored.accept(() -> true);
        };

        /** {@code untilRestored} is given a way to ask whether the backup has all that has no other copy. */
        void run(Runnable backUp, Consumer<BooleanSupplier> untilRestored);
    }

    /** Absent if its data has only one copy. */
    default Optional<Loss> lossOfDisk(int round, SplittableRandom random, boolean ofOldStore) {
        return Optional.empty();
    }

    /** The load knows the two layouts by the names that they had in the first round. */
    static Layouts asInFirstRound(int round, Layouts layouts) {
        return round % 2 == 0 || layouts == Layouts.BOTH ? layouts : layouts == Layouts.OLD ? Layouts.NEW : Layouts.OLD;
    }

    /** The pay history goes from JSON to rows, and back. No plan can add a column, so the JSON gets a table. */
    record Split(FleetInfo fleet, Load load, MainStore main) implements TortureSubject {
        @Override
        public void take(Runnable step) {
            main.whileDiskIsKept(step);
        }

        @Override
        public void expectAlteration() {
            load.expectAlteration();
        }

        @Override
        public String name() {
            return "split";
        }

        @Override
        public String plan(int round) {
            String split = Resources.example("quillmark/split-pay-history.yaml");
            String plan = round % 2 == 1
                    ? Resources.lab("merge-pay-history.yaml")
                    : round == 0 ? split : split.replaceFirst(" +drop_at_contract.*\n", "");
            return plan.replace(
                    "e.name,",
                    main.addedFields().stream().reduce("e.name,", (list, added) -> list + " e." + added + ","));
        }

        @Override
        public List<Fault> detours() {
            return List.of(Fault.SWEEP, Fault.AMEND, Fault.REDEFINE, Fault.PUBLICATION);
        }

        @Override
        public void checkpoint(int round, Layouts layouts, MigrationStatus status, RecordedSuspensions suspensions) {
            Layouts known = asInFirstRound(round, layouts);
            load.readFrom(
                    round == 0 || known == Layouts.NEW
                            ? LayoutStores.one(fleet)
                            : LayoutStores.withHistoryTable(fleet));
            load.checkpoint(known);
        }

        @Override
        public void started(String migration, long epoch) {
            load.nameLayout(epoch, migration);
        }

        @Override
        public long served() {
            return load.acknowledgedWrites();
        }
    }

    record Rebuild(FleetInfo fleet, SearchLoad searches, MainStore main) implements TortureSubject {
        @Override
        public void take(Runnable step) {
            main.whileDiskIsKept(step);
        }

        @Override
        public String name() {
            return "rebuild";
        }

        @Override
        public int canary(int round, SplittableRandom random) {
            return 100;
        }

        @Override
        public String plan(int round) {
            return Resources.example(
                    round % 2 == 0 ? "quillmark/rebuild-index.yaml" : "quillmark/index-employees.yaml");
        }

        @Override
        public void checkpoint(int round, Layouts layouts, MigrationStatus status, RecordedSuspensions suspensions) {
            ToLongFunction<String> owedUntil = suspensions.beforeReading(ExpectedDocuments.INDEX);
            Objects.requireNonNull(status.index()).layouts().stream()
                    .filter(layout -> layouts == Layouts.BOTH || layout.serving())
                    .map(MigrationStatus.IndexSummary.Layout::concreteIndex)
                    .forEach(index -> searches.checkpoint(index, () -> owedUntil.applyAsLong(index)));
        }

        /** The rest of the time, the split's detours are under the index too. */
        @Override
        public List<Fault> detours() {
            return List.of(Fault.SWEEP, Fault.PUBLICATION);
        }

        @Override
        public long served() {
            return searches.answers();
        }

        @Override
        public Optional<Loss> lossOfDisk(int round, SplittableRandom random, boolean ofOldStore) {
            Fault kind = random.nextInt(3) == 0 ? Fault.EMPTY_DISK : Fault.OLD_DISK;
            // No backup holds several nodes as they were at one moment.
            return Optional.of(new Loss("search", kind, "as the indexes' cluster", false, Around.NOTHING))
                    .filter(_ -> fleet.searchNodes().size() == 1);
        }
    }

    /** {@code first} is where its root table is in the first round. A group has no placement. */
    record Move(
            String name, Table first, @Nullable String placementColumn, FleetInfo fleet, Traffic load, MainStore main)
            implements TortureSubject {
        @Override
        public String plan(int round) {
            return """
                migration: move
                dataset: %s
                reversible_for: 14d
                to: {store: %s%s}
                """.formatted(
                    first.dataset(),
                    oldStore(round + 1),
                    placementColumn == null ? "" : ", placement: {column: " + placementColumn + ", rule: modulo}");
        }

        @Override
        public void checkpoint(int round, Layouts layouts, MigrationStatus status, RecordedSuspensions suspensions) {
            if (layouts != Layouts.BOTH) {
                load.checkpoint(asInFirstRound(round, layouts));
                return;
            }
            load.checkpoint(asInFirstRound(round, Layouts.OLD));
            ToLongFunction<String> owedUntil = suspensions.beforeReading(status.name());
            load.checkpoint(
                    asInFirstRound(round, Layouts.NEW), () -> owedUntil.applyAsLong(RecordedSuspensions.ANY_LAYOUT));
        }

        @Override
        public Table table(int round) {
            return new Table(first.dataset(), first.name(), first.textColumn(), oldStore(round), oldStore(round + 1));
        }

        @Override
        public List<Fault> detours() {
            return List.of(
                    Fault.SWEEP,
                    Fault.AMEND,
                    Fault.REDEFINE,
                    Fault.REDEFINE,
                    Fault.PUBLICATION,
                    Fault.RECOPY,
                    Fault.RECOPY);
        }

        @Override
        public void started(String migration, long epoch) {
            load.nameLayout(epoch, migration);
        }

        @Override
        public long served() {
            return load.acknowledgedWrites();
        }

        @Override
        public void expectAlteration() {
            if (load instanceof Load records) {
                records.expectAlteration();
            }
        }

        /** A session on the SQL port needs a whole link in one store, and a new shard gets all of its links together. */
        @Override
        public int canary(int round, SplittableRandom random) {
            int oldShards = DirectShards.of(fleet, oldStore(round)).count();
            int newShards = DirectShards.of(fleet, oldStore(round + 1)).count();
            return load instanceof Load && oldShards == 1
                    ? TortureSubject.super.canary(round, random)
                    : 100 / newShards;
        }

        /** It changes whenever a server of the old store restarts. */
        long oldRuns(int round) {
            return DirectShards.of(fleet, oldStore(round))
                    .sum("SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1000)::bigint");
        }

        String oldStore(int round) {
            return round % 2 == 0 ? first.oldStore() : first.newStore();
        }

        /** Either store may lose writes that the other has. Only the new one may lose all, if it holds nothing else. */
        @Override
        public Optional<Loss> lossOfDisk(int round, SplittableRandom random, boolean ofOldStore) {
            String store = oldStore(ofOldStore ? round : round + 1);
            String server =
                    store + "-" + random.nextInt(DirectShards.of(fleet, store).count());
            String part = ofOldStore ? "as the old store" : "as the new store";
            Fault older = random.nextInt(3) == 0 ? Fault.ASYNC_FAILOVER : Fault.OLD_DISK;
            if (store.equals(DirectShards.MAIN)) {
                return Optional.of(new Loss(server, older, part + ", main", ofOldStore, main::whileEmployeesRest));
            }
            Fault kind = ofOldStore || random.nextBoolean() ? older : Fault.EMPTY_DISK;
            return Optional.of(new Loss(server, kind, part, ofOldStore, Around.NOTHING));
        }
    }
}
