package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MoveOrders;
import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.CatalogChange;
import dev.switchback.stores.postgres.catalog.Group;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.model.SequenceBlock;
import dev.switchback.stores.postgres.model.SequenceState;
import dev.switchback.stores.postgres.model.TriggerGuard;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * A whole database's move as it would be planned now, from the old store alone. It refuses what {@code plan} would.
 *
 * @param newGuards the statements that guard the triggers which have no guard yet
 * @param objects all that a new store would be given, newest first
 */
public record Redesign(MoveSchema design, String newGuards, List<CatalogChange.Added> objects) {

    /**
     * In the session's transaction, which it leaves as it was.
     *
     * @param redefined the type and name of each object that has changed since the {@code earlier} design
     */
    public static Redesign of(
            Session session, DatasetOrders orders, LaterRelease release, MoveSchema earlier, List<String> redefined) {
        MigrationOrders migration = Objects.requireNonNull(orders.migration());
        MoveOrders move = Objects.requireNonNull(migration.move());
        session.execute("SAVEPOINT redesign");
        Origin origin = Origin.readWithin(
                session,
                new Inspection.OfPlan(
                        orders.store(),
                        orders.slicing().towards(null),
                        orders.layout(),
                        migration.plan(),
                        move.store()),
                move.design().slicing(),
                release);
        String objects =
                SchemaImporter.ofAnyStore(session, release.number(), origin).statements();
        session.execute("ROLLBACK TO redesign; RELEASE redesign");

        Sequences sequences = Sequences.of(origin, earlier, redefined);
        List<String> atContract = new ArrayList<>(List.of(origin.lastRules()));
        origin.cargo().afterCopy().stream().map(Attachment::after).forEach(atContract::add);
        TriggerGuard triggers = origin.triggers();
        MoveSchema.Demands demands = Objects.requireNonNull(earlier.demands());
        MoveSchema design = new MoveSchema(
                earlier.format(),
                earlier.keyColumns(),
                earlier.record(),
                earlier.fields(),
                Sql.script(List.of(objects, triggers.lacking().guard())),
                List.of(Sql.script(sequences.onNewShard())),
                origin.lateIndexes(),
                Sql.script(atContract),
                Sql.script(List.of(triggers.guard(), Sql.script(sequences.caps()))),
                earlier.unguardOld(),
                sequences.all(),
                Group.rowDefinitions(origin.mapping()),
                List.of(),
                earlier.leastEpoch(),
                new MoveSchema.Demands(
                        origin.sortedKeys(),
                        ReadSettings.by(origin.fingerprints().values()).names(),
                        demands.wholeDatabase(),
                        demands.keepOld(),
                        demands.varying()));
        return new Redesign(
                design,
                triggers.lacking().guard(),
                origin.cargo().objects().reversed().stream()
                        .map(object -> new CatalogChange.Added(object.type(), object.identity()))
                        .toList());
    }

    /** One that has a block keeps it, and any other changes hands. */
    private record Sequences(List<MoveSchema.Sequence> all, List<String> onNewShard, List<String> caps) {
        static Sequences of(Origin origin, MoveSchema earlier, List<String> redefined) {
            Sequences found = new Sequences(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
            Refusals refusals = new Refusals();
            List<MoveSchema.Sequence> blocks = earlier.sequences().stream()
                    .filter(MoveSchema.Sequence::hasABlock)
                    .toList();
            blocks.stream()
                    .filter(block -> redefined.contains("sequence:" + block.name()))
                    .forEach(block -> refusals.add(
                            "unsupported_sequence",
                            "each store has a block of the values of " + block.name()
                                    + ", so that cannot be altered or dropped",
                            "make the change after contract"));
            for (SequenceState state : origin.sequences()) {
                blocks.stream()
                        .filter(block -> block.name().equals(state.name()))
                        .findAny()
                        .ifPresentOrElse(
                                block -> found.keep(block, earlier),
                                () -> SequenceBlock.above(List.of(state), 1, null, refusals)
                                        .ifPresent(found::handOver));
            }
            refusals.throwIfAny();
            return found;
        }

        private void keep(MoveSchema.Sequence block, MoveSchema earlier) {
            all.add(block);
            caps.add(SequenceBlock.cap(block.name(), Objects.requireNonNull(block.start())));
            (earlier.create() + "\n" + earlier.createOnShard().getFirst())
                    .lines()
                    .filter(line -> line.startsWith("ALTER SEQUENCE " + block.name() + " INCREMENT "))
                    .forEach(onNewShard::add);
        }

        private void handOver(SequenceBlock resting) {
            all.add(resting.changingHands().afterRemoval());
            onNewShard.add(resting.onNewShard(0));
        }
    }
}
