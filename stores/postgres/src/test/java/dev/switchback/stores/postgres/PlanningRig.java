package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.operator.Misfits;
import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MoveOrders;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.spec.DatasetSpec;
import dev.switchback.protocol.spec.DirectSql;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.MoveDesign;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.protocol.spec.WhenDown;
import dev.switchback.stores.postgres.catalog.CatalogChange;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** An adopted dataset and an empty store, between which a move is planned and its design carried out by hand. */
final class PlanningRig implements AutoCloseable {
    final List<Database> old = new ArrayList<>();
    final List<Database> next = new ArrayList<>();
    private final PostgresDriver driver = new PostgresDriver();
    private final JsonNode spec;
    private final Layout layout;
    private final Slicing slicing;
    private final List<CatalogChange.Added> added = new ArrayList<>();

    /** The fields of {@code spec} are explained in moves.yaml. */
    PlanningRig(JsonNode spec) throws SQLException {
        this.spec = spec;
        for (int shard = 0; shard < spec.path("old_shards").asInt(1); shard++) {
            old.add(new Database(text("schema")
                    + text("setup")
                    + spec.path("on_shard").path(shard).asString("")));
            old.getLast().alterAsSuperuser(text("as_superuser"));
            if (spec.path("may_jump").asBoolean(spec.has("old_shards") || spec.has("new_shards"))) {
                Declaring.thatSequencesMayJump(old.getLast());
            }
        }
        for (int shard = 0; shard < spec.path("new_shards").asInt(1); shard++) {
            next.add(new Database(text("in_new") + (shard == 0 ? text("in_first_new") : ""), text("new_options")));
        }
        DatasetSpec tables = Fixtures.dataset(spec.get("dataset"));
        Placement placement = old.size() == 1
                ? null
                : new Placement(
                        tables.tables().getFirst().recordKey().getFirst(),
                        spec.has("bound") ? Placement.Rule.RANGES : Placement.Rule.MODULO,
                        spec.has("bound") ? List.of(spec.get("bound").asLong()) : List.of());
        DatasetSpec dataset = new DatasetSpec(tables.name(), tables.store(), tables.tables(), placement);
        slicing = driver.inspect(new Inspection.OfDataset(store("main", old), dataset));
        Epoch epoch = Epoch.NONE.next();
        layout = Layout.adopted(LayoutId.addedAt(epoch), dataset);
        DatasetOrders orders = orders(DatasetOrders.Stage.ADOPTING, epoch.value(), slicing, null);
        for (int index = 0; index < old.size(); index++) {
            driver.open(orders, index).apply(orders, Rig.PATIENT);
        }
    }

    PlanPreview plan() {
        return planTowards(next);
    }

    PlanPreview planTowards(List<Database> shards) {
        return driver.rehearse(moveTo(shards));
    }

    /** With no new shards, the plan stays in the old store. */
    Misfits lookAhead(Duration time) {
        Inspection.OfPlan plan = next.isEmpty()
                ? new Inspection.OfPlan(store("main", old), slicing, layout, Fixtures.plan(spec.path("to")), null)
                : moveTo(next);
        return driver.misfits(new Misfits.OfPlan(plan, time));
    }

    private Inspection.OfPlan moveTo(List<Database> shards) {
        Plan to = Fixtures.plan(spec.path("to"));
        Placement placement =
                spec.has("placement") ? Json.MAPPER.treeToValue(spec.get("placement"), Placement.class) : null;
        Plan plan = new Plan(
                "move",
                to.dataset(),
                to.reversibleFor(),
                "next",
                to.keep(),
                to.dropAtContract(),
                to.create(),
                to.tables(),
                to.record(),
                to.normalize(),
                to.addToOld(),
                placement,
                null,
                WhenDown.SUSPEND,
                DirectSql.ALLOWED,
                null);
        return new Inspection.OfPlan(store("main", old), slicing, layout, plan, store("next", shards));
    }

    /** Plans, makes the new store's objects and guards the old one's. */
    MoveSchema expand() throws SQLException {
        MoveSchema transplant = MoveSchema.of(plan().design().structures());
        for (int shard = 0; shard < next.size(); shard++) {
            try (Server server = new Server(next.get(shard).url());
                    Session session = server.background()) {
                session.begin("ISOLATION LEVEL REPEATABLE READ");
                CatalogChange change = CatalogChange.of(
                        session,
                        "create",
                        "",
                        transplant.create() + transplant.createOnShard().get(shard));
                assertThat(change.touched()).isEmpty();
                added.addAll(shard == 0 ? change.objects() : List.of());
                session.commit("");
            }
            for (MoveSchema.Index index : transplant.indexes()) {
                next.get(shard).alter(index.create());
            }
        }
        for (Database shard : old) {
            shard.alter(transplant.guardOld());
        }
        return transplant;
    }

    void installOldAfter(Runnable first) {
        DatasetOrders moving = moving();
        driver.openSide(moving, 0, true).installAfter(first, moving, Rig.PATIENT);
    }

    private DatasetOrders moving() {
        MoveDesign design = plan().design();
        Plan plan = Fixtures.plan(spec.path("to"), "next", null);
        MigrationOrders move = new MigrationOrders(
                plan,
                layout.successor(new LayoutId(2), plan),
                MigrationOrders.Stage.MIRRORING,
                false,
                Throttle.DEFAULT,
                1,
                null,
                false,
                false,
                new MoveOrders(store("next", next), design, false),
                null);
        return orders(DatasetOrders.Stage.ACTIVE, 2, slicing.towards(design.slicing()), move);
    }

    /** Starts the move on the old shards and removes it, once they have learned that the new store gave out this value. */
    void removeMoveAfter(long given) throws SQLException {
        DatasetOrders moving = moving();
        DatasetOrders ended = orders(DatasetOrders.Stage.ACTIVE, 3, slicing, null);
        for (int index = 0; index < old.size(); index++) {
            driver.openSide(moving, index, true).install(moving, Rig.PATIENT);
            old.get(index)
                    .alter("UPDATE " + Names.of(Fixtures.DATASET).move() + ".links SET peer_sequences = '{" + given
                            + "}'");
            driver.open(ended, index).apply(ended, Rig.PATIENT);
        }
    }

    /** What an agent's looks at the old shards do. */
    void look() {
        DatasetOrders orders = orders(DatasetOrders.Stage.ACTIVE, 3, slicing, null);
        IntStream.range(0, old.size())
                .forEach(index -> driver.open(orders, index).look(orders));
    }

    void release() {
        DatasetOrders orders = orders(DatasetOrders.Stage.RELEASING, 4, slicing, null);
        IntStream.range(0, old.size())
                .forEach(index -> driver.open(orders, index).apply(orders, Rig.PATIENT));
    }

    private DatasetOrders orders(DatasetOrders.Stage stage, long at, Slicing routed, MigrationOrders migration) {
        Epoch epoch = new Epoch(at);
        ShardOrders shard = new ShardOrders(
                null, epoch, Collections.nCopies(routed.bucketsPerShard(), new Route(epoch, layout.id())), null, false);
        return new DatasetOrders(
                Fixtures.DATASET,
                stage,
                store("main", old),
                routed,
                layout,
                migration,
                Collections.nCopies(routed.routedShards(), shard),
                Epoch.NONE,
                null);
    }

    /** What the first new shard was given. */
    List<CatalogChange.Added> added() {
        return added;
    }

    void dropAdded() throws SQLException {
        next.getFirst().alter(Expansion.drop(added));
    }

    List<String> everything() throws SQLException {
        List<String> all = new ArrayList<>();
        for (Database shard : Stream.concat(old.stream(), next.stream()).toList()) {
            all.addAll(shard.schema());
            all.addAll(shard.texts(
                    "SELECT concat_ws(' ', sequencename, last_value, max_value) FROM pg_sequences ORDER BY 1"));
        }
        return all;
    }

    private String text(String field) {
        return spec.path(field).asString("") + "\n";
    }

    private static StoreSpec store(String name, List<Database> shards) {
        return new StoreSpec(name, shards.stream().map(Database::url).toList());
    }

    @Override
    public void close() throws SQLException {
        driver.close();
        for (Database shard : Stream.concat(old.stream(), next.stream()).toList()) {
            shard.close();
        }
    }
}
