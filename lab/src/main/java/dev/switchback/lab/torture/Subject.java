package dev.switchback.lab.torture;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.data.Resources;
import dev.switchback.lab.data.Shards;
import dev.switchback.lab.data.Stores;
import dev.switchback.lab.faults.Fault;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.load.Load;
import dev.switchback.lab.load.SearchLoad;
import dev.switchback.lab.load.Traffic;
import dev.switchback.protocol.operator.MigrationStatus;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Something that is migrated again and again. Each odd round leads back to where the even one before it began. */
sealed interface Subject {
    String name();

    /** The text of the plan. Its name and window are replaced. */
    String plan(int round);

    /** Reads the layouts, for the checker. */
    void checkpoint(int round, Layouts layouts, MigrationStatus status);

    /** Grows while its clients are served. */
    long served();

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
     * @param within runs all that happens from the backup until the restore
     */
    record Loss(String server, Fault kind, String part, Consumer<Runnable> within) {}

    /** Absent if its data has only one copy. */
    default Optional<Loss> lossOfDisk(int round, SplittableRandom random) {
        return Optional.empty();
    }

    /** The load knows the two layouts by the names that they had in the first round. */
    static Layouts asInFirstRound(int round, Layouts layouts) {
        return round % 2 == 0 || layouts == Layouts.BOTH ? layouts : layouts == Layouts.OLD ? Layouts.NEW : Layouts.OLD;
    }

    /** The pay history goes from JSON to rows, and back. No plan can add a column, so the JSON gets a table. */
    record Split(FleetInfo fleet, Load load, MainStore main) implements Subject {
        @Override
        public void take(Runnable step) {
            main.whileDiskIsKept(step);
        }

        @Override
        public String name() {
            return "split";
        }

        @Override
        public String plan(int round) {
            String split = Resources.example("quillmark/split-pay-history.yaml");
            return round % 2 == 1
                    ? Resources.lab("merge-pay-history.yaml")
                    : round == 0 ? split : split.replaceFirst(" +drop_at_contract.*\n", "");
        }

        @Override
        public void checkpoint(int round, Layouts layouts, MigrationStatus status) {
            Layouts known = asInFirstRound(round, layouts);
            load.readFrom(round == 0 || known == Layouts.NEW ? Stores.one(fleet) : Stores.withHistoryTable(fleet));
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

    record Rebuild(SearchLoad searches, MainStore main) implements Subject {
        @Override
        public void take(Runnable step) {
            main.whileDiskIsKept(step);
        }

        @Override
        public String name() {
            return "rebuild";
        }

        @Override
        public String plan(int round) {
            return Resources.example(
                    round % 2 == 0 ? "quillmark/rebuild-index.yaml" : "quillmark/index-employees.yaml");
        }

        @Override
        public void checkpoint(int round, Layouts layouts, MigrationStatus status) {
            Objects.requireNonNull(status.index()).layouts().stream()
                    .filter(layout -> layouts == Layouts.BOTH || layout.serving())
                    .forEach(layout -> searches.checkpoint(layout.concreteIndex()));
        }

        @Override
        public long served() {
            return searches.answers();
        }

        @Override
        public Optional<Loss> lossOfDisk(int round, SplittableRandom random) {
            Fault kind = random.nextInt(3) == 0 ? Fault.EMPTY_DISK : Fault.OLD_DISK;
            return Optional.of(new Loss("search", kind, "as the indexes' cluster", Runnable::run));
        }
    }

    record Move(
            String name,
            String dataset,
            FleetInfo fleet,
            String firstStore,
            String secondStore,
            Traffic load,
            MainStore main)
            implements Subject {
        @Override
        public String plan(int round) {
            return """
                migration: move
                dataset: %s
                reversible_for: 14d
                to: {store: %s, placement: {column: %s, rule: modulo}}
                """.formatted(dataset, oldStore(round + 1), load instanceof Load ? "id" : "employee_id");
        }

        @Override
        public void checkpoint(int round, Layouts layouts, MigrationStatus status) {
            load.checkpoint(asInFirstRound(round, layouts));
        }

        @Override
        public void started(String migration, long epoch) {
            load.nameLayout(epoch, migration);
        }

        @Override
        public long served() {
            return load.acknowledgedWrites();
        }

        String oldStore(int round) {
            return round % 2 == 0 ? firstStore : secondStore;
        }

        /** Either store may lose writes that the other has. Only the new one may lose all, if it holds nothing else. */
        @Override
        public Optional<Loss> lossOfDisk(int round, SplittableRandom random) {
            boolean ofOldStore = random.nextBoolean();
            String store = oldStore(ofOldStore ? round : round + 1);
            String server = store + "-" + random.nextInt(Shards.of(fleet, store).count());
            String part = ofOldStore ? "as the old store" : "as the new store";
            if (store.equals(Shards.MAIN)) {
                return Optional.of(new Loss(server, Fault.OLD_DISK, part + ", main", main::whileEmployeesRest));
            }
            Fault kind = ofOldStore || random.nextBoolean() ? Fault.OLD_DISK : Fault.EMPTY_DISK;
            return Optional.of(new Loss(server, kind, part, Runnable::run));
        }
    }
}
