package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.RecordResult;
import dev.switchback.protocol.operator.PlanDraft;
import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.DatasetOrders.Stage;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.spec.Amendment;
import dev.switchback.protocol.spec.DatasetSpec;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.api.Authority;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Look;
import dev.switchback.stores.api.Mirror;
import dev.switchback.stores.api.Shard;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.codegen.drift.LeastEpoch;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.shard.CarriedRules;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.shard.OwedValues;
import dev.switchback.stores.postgres.shard.PostgresShard;
import dev.switchback.stores.postgres.shard.Regeneration;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Plays the controller and the agent for one shard, a step at a time. */
final class Rig implements AutoCloseable {
    static final LockAttempt PATIENT = new LockAttempt(0, Duration.ofSeconds(20));
    private static final Duration ROW_WAIT = Duration.ofSeconds(20);

    final Database database;
    private PostgresDriver driver = new PostgresDriver();
    private String boot;
    private boolean readmit;
    private final StoreSpec store;
    private final DatasetSpec dataset;
    private Slicing slicing;
    private Shard shard;
    private DatasetOrders orders;
    private Epoch epoch = Epoch.NONE;
    private Layout layout;
    private Layout next;
    private Plan plan;
    private long round;
    private LockAttempt attempt = PATIENT;
    private Amendment amendment;

    Rig(String schema, JsonNode tables) throws SQLException {
        this(new Database(schema), Fixtures.DATASET, tables);
    }

    Rig(Database database, String name, JsonNode tables) {
        this.database = database;
        store = new StoreSpec("main", List.of(database.url()));
        dataset = new DatasetSpec(name, store.name(), Fixtures.dataset(tables).tables(), null);
    }

    static Rig ofCase(String name) throws SQLException {
        return new Rig(
                Fixtures.text("cases/" + name + "/schema.sql"),
                Fixtures.yaml("cases/" + name + "/plan.yaml").get("dataset"));
    }

    Duration probe() {
        return shard.probe();
    }

    Rig adopt() {
        return adopt(driver.inspect(new Inspection.OfDataset(store, dataset)));
    }

    /** The other shard has no database. */
    Rig adoptAsFirstOfTwoShards() {
        Slicing found = driver.inspect(new Inspection.OfDataset(store, dataset));
        return adopt(new Slicing(found.keyColumns(), found.column(), found.type(), found.rule(), List.of(), 2, null));
    }

    Rig goOnAdopting() {
        return order(Stage.ADOPTING, null, layout);
    }

    private Rig adopt(Slicing adopted) {
        slicing = adopted;
        layout = Layout.adopted(LayoutId.addedAt(epoch.next()), dataset);
        return order(Stage.ADOPTING, null, layout);
    }

    PlanPreview rehearse(Plan rehearsed) {
        return driver.rehearse(new Inspection.OfPlan(store, slicing, layout, rehearsed, null));
    }

    PlanDraft.Found find(String alter) {
        return driver.find(
                new PlanDraft.Search(store, layout == null ? Map.of() : Map.of(dataset.name(), layout), alter));
    }

    Plan draft(String alter) {
        PlanDraft draft =
                driver.draft(new PlanDraft.Question(store, layout, new PlanDraft.Request(dataset.name(), alter)));
        ObjectNode to =
                Json.MAPPER.createObjectNode().put("create", draft.create()).put("record", draft.record());
        draft.dropAtContract().forEach(to.putArray("drop_at_contract")::add);
        draft.keep().forEach(to.putArray("keep")::add);
        draft.tables()
                .forEach(table -> table.recordKey()
                        .forEach(to.withObjectProperty("tables")
                                .putObject(table.name())
                                .put("rows", table.rows())
                                .putArray("record_key")::add));
        return Fixtures.plan(to);
    }

    PlanPreview rehearseMove(Plan rehearsed, Database target) {
        return driver.rehearse(
                new Inspection.OfPlan(store, slicing, layout, rehearsed, new StoreSpec("next", List.of(target.url()))));
    }

    Rig expand(Plan started) {
        rehearse(started);
        plan = started;
        next = layout.successor(LayoutId.addedAt(epoch.next()), plan);
        round = 0;
        amendment = null;
        return order(Stage.ACTIVE, MigrationOrders.Stage.MIRRORING, layout);
    }

    Rig copy() {
        shard.mirror().divide();
        for (int size = 1; shard.mirror().copy(size) != Mirror.NOTHING_FREE; ) {
            size = nextChunk(size);
        }
        shard.mirror().attach(orders, PATIENT);
        shard.mirror().build();
        return this;
    }

    Rig verify() {
        return repair(null);
    }

    Rig repair(MigrationOrders.RepairSource source) {
        return repair(source, () -> {});
    }

    Rig repair(MigrationOrders.RepairSource source, Runnable afterEachChunk) {
        round++;
        orders = new DatasetOrders(
                orders.name(),
                orders.stage(),
                store,
                slicing,
                layout,
                migration(MigrationOrders.Stage.MIRRORING, source),
                orders.shards(),
                Epoch.NONE,
                null);
        shard.mirror().beginRound(orders, PATIENT);
        for (int size = 1; shard.mirror().verify(size) != Mirror.NOTHING_FREE; ) {
            afterEachChunk.run();
            size = nextChunk(size);
        }
        shard.mirror().finishRound();
        MirrorFacts verified = mirror();
        require(verified.verifiedRound() == round, verified);
        return this;
    }

    /** Small chunks put many bounds between the few keys of a case. */
    private static int nextChunk(int size) {
        return size % 3 + 1;
    }

    Rig cutOver() {
        MirrorFacts before = mirror();
        require(before.faults().isEmpty(), before);
        order(Stage.ACTIVE, MigrationOrders.Stage.MIRRORING, next);
        MirrorFacts after = mirror();
        require(after.open(), after);
        return afterSwap();
    }

    /** Orders a cutover whatever the faults, as a controller would that had yet to hear of them. */
    boolean isCutoverDeclined() {
        return !order(Stage.ACTIVE, MigrationOrders.Stage.MIRRORING, next)
                .mirror()
                .open();
    }

    Rig migrate(Plan started) {
        return expand(started).copy().verify().cutOver();
    }

    Rig amend() {
        return inspectAmendment().refit();
    }

    Rig inspectAmendment() {
        return inspectAmendment(null);
    }

    Rig inspectAmendment(String alter) {
        Inspection.Amended found = driver.inspect(
                new Inspection.OfAmendment(store, slicing, layout, next, plan, false, null, amendment, alter));
        next = found.layout();
        amendment = new Amendment(CodeVersion.numberOf(amendment) + 1, found.structures());
        return this;
    }

    Rig prepareRefit() {
        new Regeneration(datasetShard(), layout, next, null, amendment).prepare(PATIENT);
        return this;
    }

    Rig refit() {
        OwedValues values = new OwedValues(swapFunctions().datasetShard());
        while (values.carrySome()) {
            // A chunk at a time.
        }
        new CarriedRules(datasetShard()).add(amendment, PATIENT);
        return readmitIfOwed();
    }

    /** What follows by itself where records have come to read differently. */
    Rig readmitIfOwed() {
        try (Session session = datasetShard().server().brief()) {
            if (LeastEpoch.doTagsStand(session, datasetShard().names())
                    && !session.isTrue(
                            datasetShard().names().template().fill("SELECT EXISTS (TABLE ${state}.overhauls)"))) {
                return this;
            }
        }
        if (lookUnder(orders).admitted()) {
            // An agent applies a migration's orders only once for each epoch.
            if (orders.migration() == null) {
                follow();
            } else {
                shard.refit(orders, PATIENT);
            }
        }
        return readmit();
    }

    /** Leaves the values that were there before for later. */
    Rig swapFunctions() {
        MigrationOrders amended = migration(orders.migration().stage(), null);
        orders = new DatasetOrders(
                orders.name(), orders.stage(), store, slicing, layout, amended, orders.shards(), Epoch.NONE, null);
        new Regeneration(datasetShard(), layout, next, null, amendment).run(PATIENT);
        return this;
    }

    Rig rollBack() {
        return order(Stage.ACTIVE, MigrationOrders.Stage.MIRRORING, layout).afterSwap();
    }

    /** What follows by itself once tables have swapped their names. */
    Rig afterSwap() {
        if (layout.tables().stream().noneMatch(plan::replaces)) {
            return this;
        }
        if (look().keysUnproven()) {
            shard.mirror().build();
        }
        return readmitIfOwed();
    }

    Look look() {
        return shard.look(orders).orElseThrow();
    }

    /** Just after expand. An earlier release noted no handover, so its migrations swap the names at contract. */
    Rig swappingAtContract() throws SQLException {
        database.alter("UPDATE switchback_things.state SET expansion = expansion - 'handover'");
        return this;
    }

    /** From now on a step gives up on a lock at once. */
    Rig impatient() {
        attempt = new LockAttempt(1, Duration.ofMillis(1));
        return this;
    }

    /** From now on a step takes its locks in the order of that try. */
    Rig atTry(int number) {
        attempt = new LockAttempt(number, attempt.patience());
        return this;
    }

    Rig discard() {
        return removeNewTables().order(Stage.ACTIVE, null, layout);
    }

    Rig removeNewTables() {
        return order(Stage.ACTIVE, MigrationOrders.Stage.DISCARDING, layout);
    }

    Rig contract() {
        order(Stage.ACTIVE, MigrationOrders.Stage.CONTRACTING, next);
        layout = next;
        return order(Stage.ACTIVE, null, layout);
    }

    Rig release() {
        return order(Stage.RELEASING, null, layout);
    }

    /** After a backup or a restore, which end every session. */
    Rig reconnect() {
        driver.close();
        driver = new PostgresDriver();
        shard = driver.open(orders, 0);
        return this;
    }

    /** What the controllers and an agent do about a shard that has restarted. */
    Rig readmit() {
        ShardFacts facts = lookUnder(orders);
        assertThat(facts.admitted()).isFalse();
        boot = facts.boot();
        MigrationOrders running = orders.migration();
        boolean isCutOver =
                running != null && facts.routes().getFirst().authority().equals(next.id());
        return order(Stage.ACTIVE, running == null ? null : running.stage(), isCutOver ? next : layout);
    }

    /** The same during a migration that has not been cut over. */
    Rig readmitMigrating() {
        boot = lookUnder(orders).boot();
        readmit = true;
        order(Stage.ACTIVE, MigrationOrders.Stage.MIRRORING, layout);
        readmit = false;
        // The agent's next turn.
        new CarriedRules(datasetShard()).add(amendment, PATIENT);
        return this;
    }

    /** As controllers do that are restored from before it. */
    Rig forgetAmendment() {
        amendment = null;
        return order(Stage.ACTIVE, MigrationOrders.Stage.MIRRORING, next);
    }

    /** What an agent does when a look says that the tables have changed. A rewrite needs {@link #readmit}. */
    void follow() {
        Look look = shard.look(orders).orElseThrow();
        assertThat(look.outdated()).isTrue();
        assertThat(look.facts().admitted()).as("admitted").isTrue();
        shard.apply(orders, PATIENT);
    }

    /** What an agent does about outdated functions, though the shard may await its readmit. */
    Rig upgrade() {
        shard.apply(orders, PATIENT);
        return this;
    }

    /** As {@link #follow}, where records now show other fields, which takes new versions and so a readmit. */
    void followToOtherFields() {
        follow();
        assertThat(lookUnder(orders).admitted()).as("admitted").isFalse();
        readmit();
    }

    DatasetOrders orders() {
        return orders;
    }

    DatasetShard datasetShard() {
        return ((PostgresShard) shard).datasetShard();
    }

    ShardFacts lookUnder(DatasetOrders held) {
        return shard.look(held).orElseThrow().facts();
    }

    MirrorFacts mirror() {
        return lookUnder(orders).mirror();
    }

    List<String> faultyKeys(String code) {
        return mirror().faults().stream()
                .filter(fault -> fault.code().equals(code))
                .flatMap(fault -> fault.keys().stream())
                .toList();
    }

    Map<List<String>, String> records() {
        Map<List<String>, String> all = new LinkedHashMap<>();
        List<Epoch> epochs = Collections.nCopies(slicing.bucketsPerShard(), epoch);
        List<String> after = null;
        while (true) {
            List<RecordResult> page = served(shard.authority()
                    .list(new ListRequest(dataset.name(), 0, epochs, after, 2 + all.size(), Epoch.NONE))
                    .replies()
                    .getFirst());
            if (page.isEmpty()) {
                return all;
            }
            page.forEach(result -> all.put(result.key(), result.record()));
            after = page.getLast().key();
        }
    }

    Operation operation(Operation.Kind kind, List<String> key, String body) {
        return new Operation(kind, key, epoch, body, null, null);
    }

    RecordResult get(String... key) {
        return served(read(operation(Operation.Kind.GET, List.of(key), null))).getFirst();
    }

    DataReply read(Operation get) {
        return shard.authority().read(List.of(get)).replies().getFirst();
    }

    RecordResult put(String key, String body) {
        return served(group(operation(Operation.Kind.PUT, List.of(key), body)).getFirst())
                .getFirst();
    }

    RecordResult patch(String key, String body) {
        return served(group(operation(Operation.Kind.PATCH, List.of(key), body)).getFirst())
                .getFirst();
    }

    DataReply batch(Operation... writes) {
        return shard.authority()
                .writeAtomically(List.of(writes), ROW_WAIT)
                .replies()
                .getFirst();
    }

    List<DataReply> group(Operation... writes) {
        return asAnAgentWrites(shard.authority(), ROW_WAIT, writes);
    }

    /** Together if the store lets them be, and otherwise one by one. */
    static List<DataReply> asAnAgentWrites(Authority authority, Duration rowWait, Operation... writes) {
        try {
            return authority.write(List.of(writes), rowWait).replies();
        } catch (StoreException e) {
            if (!e.isUnshareable()) {
                throw e;
            }
            return Stream.of(writes)
                    .map(write ->
                            authority.write(List.of(write), rowWait).replies().getFirst())
                    .toList();
        }
    }

    /** It is no assertion, which a test that is expected to fail would take for its bug. */
    static void require(boolean reached, Object state) {
        if (!reached) {
            throw new IllegalStateException("the step got only as far as " + state);
        }
    }

    static List<RecordResult> served(DataReply reply) {
        assertThat(reply).isInstanceOf(DataReply.Served.class);
        return ((DataReply.Served) reply).results();
    }

    private Rig order(Stage stage, MigrationOrders.Stage migrationStage, Layout authority) {
        return order(stage, migrationStage, authority, authority);
    }

    /** Cuts over all but the first slice. */
    Rig canary() {
        return order(Stage.ACTIVE, MigrationOrders.Stage.MIRRORING, next, layout);
    }

    private Rig order(Stage stage, MigrationOrders.Stage migrationStage, Layout authority, Layout ofFirstSlice) {
        epoch = epoch.next();
        List<Route> routes =
                new ArrayList<>(Collections.nCopies(slicing.bucketsPerShard(), new Route(epoch, authority.id())));
        routes.set(0, new Route(epoch, ofFirstSlice.id()));
        orders = new DatasetOrders(
                dataset.name(),
                stage,
                store,
                slicing,
                layout,
                migrationStage == null ? null : migration(migrationStage, null),
                List.of(new ShardOrders(null, epoch, routes, boot, readmit)),
                Epoch.NONE,
                null);
        shard = driver.open(orders, 0);
        shard.apply(orders, attempt);
        return this;
    }

    private MigrationOrders migration(MigrationOrders.Stage stage, MigrationOrders.RepairSource repair) {
        return new MigrationOrders(
                plan, next, stage, false, Throttle.DEFAULT, round, repair, false, false, null, amendment);
    }

    @Override
    public void close() throws SQLException {
        driver.close();
        database.close();
    }
}
