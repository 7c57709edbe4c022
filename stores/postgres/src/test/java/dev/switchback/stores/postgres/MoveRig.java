package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.agent.LoneAgent;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.DataRequest;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.RecordResult;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.data.SqlTicket;
import dev.switchback.protocol.data.Verdict;
import dev.switchback.protocol.operator.Misfits;
import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.orders.Leftovers;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MoveOrders;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.orders.ShardReport;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.spec.Amendment;
import dev.switchback.protocol.spec.DatasetSpec;
import dev.switchback.protocol.spec.DirectSql;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.MoveDesign;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.api.Authority;
import dev.switchback.stores.api.Committer;
import dev.switchback.stores.api.Held;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Side;
import dev.switchback.stores.api.SideLook;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.move.PostgresSide;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Plays the controller and a router for a real agent, which moves one shard to a new store. */
final class MoveRig implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final String name;
    final Database old;
    final List<Database> next = new ArrayList<>();
    final List<Database> oldShards = new ArrayList<>();
    final PostgresDriver driver = new PostgresDriver();
    private LoneAgent agent = new LoneAgent(driver);
    private StoreSpec store;
    private Slicing slicing;
    private Layout layout;
    private Plan plan;
    private PlanPreview preview;
    private Layout added;
    private MoveOrders move;
    private MigrationOrders.Stage stage;
    private Leftovers leftovers;
    private Amendment amendment;
    private String afterDesigning = "";
    private LayoutId authority;
    private Epoch epoch = Epoch.NONE;
    private Epoch era = Epoch.NONE;
    private Epoch shapedAt = Epoch.NONE;
    private List<String> boots;
    private boolean readmit;
    private boolean suspension;
    private List<String> leftOut = List.of();
    private boolean portOnly;
    private boolean keepsOld;
    private String oldRun = "";
    private boolean paused = true;
    private long round = 1;
    private MigrationOrders.RepairSource repair;
    private DatasetOrders orders;
    private List<ShardReport> reports;

    MoveRig(String schema, JsonNode tables) throws SQLException {
        this(List.of(schema), tables, null);
    }

    /** With an old shard for each schema. {@link #old} is the first. */
    MoveRig(List<String> schemas, JsonNode tables, Placement placement) throws SQLException {
        this(schemas, tables, placement, "");
    }

    /** The options are those of CREATE DATABASE, for the old shards. */
    MoveRig(List<String> schemas, JsonNode tables, Placement placement, String options) throws SQLException {
        this(schemas, Fixtures.dataset(tables).tables(), placement, options);
    }

    /** Adopts these tables as a group, or with none given the whole database. */
    static MoveRig ofGroup(String schema, String... tables) throws SQLException {
        List<TableSpec> named = Stream.of(tables).map(TableSpec::inGroup).toList();
        return new MoveRig(List.of(schema), named.isEmpty() ? List.of(TableSpec.EVERY_TABLE) : named, null, "");
    }

    private MoveRig(List<String> schemas, List<TableSpec> tables, Placement placement, String options)
            throws SQLException {
        this(Fixtures.DATASET, databases(schemas, options), tables, placement);
    }

    /** Adopts further tables of the old shards as a dataset of their own, with an agent of its own. */
    MoveRig beside(String dataset, JsonNode tables) {
        return new MoveRig(dataset, oldShards, Fixtures.dataset(tables).tables(), null);
    }

    private static List<Database> databases(List<String> schemas, String options) throws SQLException {
        List<Database> shards = new ArrayList<>();
        for (String schema : schemas) {
            shards.add(new Database(schema, options));
        }
        return shards;
    }

    private MoveRig(String name, List<Database> shards, List<TableSpec> tables, Placement placement) {
        this.name = name;
        oldShards.addAll(shards);
        old = oldShards.getFirst();
        store = new StoreSpec("main", oldShards.stream().map(Database::url).toList());
        DatasetSpec dataset = new DatasetSpec(name, store.name(), tables, placement);
        slicing = driver.inspect(new Inspection.OfDataset(store, dataset));
        layout = Layout.adopted(LayoutId.addedAt(epoch.next()), dataset);
        authority = layout.id();
        epoch = epoch.next();
        publish(DatasetOrders.Stage.ADOPTING);
        awaitFacts(ShardFacts::admitted);
    }

    /** Its moves' designs lack these parts. Without {@code whole_rows} further tables travel as jsonb, as mapped ones do. */
    MoveRig designingWithout(String... parts) {
        leftOut = List.of(parts);
        return this;
    }

    /** As by default in a real fleet. Most tests write straight to the old store. */
    MoveRig refusingDirectSql() {
        portOnly = true;
        return this;
    }

    /** What {@code plan} said at the start. */
    PlanPreview preview() {
        return preview;
    }

    MoveRig keepingTheOldDatabase() {
        keepsOld = true;
        return this;
    }

    private MoveDesign asDesigned(MoveDesign design) {
        ObjectNode structures = (ObjectNode) Json.MAPPER.readTree(design.structures());
        String text = leftOut.isEmpty() ? design.structures() : Json.text(structures.remove(leftOut));
        return new MoveDesign(design.slicing(), text, design.noCanary(), portOnly);
    }

    /** Attaches the mirror, and leaves the copy paused. */
    MoveRig start(JsonNode to, int shards, Placement placement) throws SQLException {
        while (next.size() < shards) {
            next.add(Database.newStore());
        }
        StoreSpec target =
                new StoreSpec("next", next.stream().map(Database::url).toList());
        plan = Json.MAPPER.treeToValue(
                Json.MAPPER
                        .<ObjectNode>valueToTree(Fixtures.plan(to, target.name(), placement))
                        .put("dataset", name),
                Plan.class);
        if (keepsOld) {
            plan = Json.MAPPER.treeToValue(
                    Json.MAPPER.<ObjectNode>valueToTree(plan).put("keep_old_database", true), Plan.class);
        }
        preview = driver.rehearse(new Inspection.OfPlan(store, slicing, layout, plan, target));
        move = new MoveOrders(target, asDesigned(preview.design()), false);
        old.alter(afterDesigning);
        slicing = slicing.towards(move.design().slicing());
        shapedAt = nextEpoch();
        added = layout.successor(LayoutId.addedAt(shapedAt), plan);
        stage = MigrationOrders.Stage.MIRRORING;
        raise();
        return readmit().awaitRoutes();
    }

    /** Goes on without the new store, until {@link #attachAgain}. */
    MoveRig detach() {
        return beginDetach(false).awaitRoutes();
    }

    /** Returns once the intent is out, as do the other methods that begin something. */
    MoveRig beginDetach(boolean drainFirst) {
        move = new MoveOrders(move.store(), move.design(), drainFirst, move.detachedAt());
        boots = reports.stream()
                .map(report -> ShardFacts.bootOfLink(
                        ShardFacts.oldBootOf(report.facts().boot()), ""))
                .toList();
        stage = MigrationOrders.Stage.DETACHED;
        authority = layout.id();
        readmit = true;
        raise();
        readmit = false;
        return this;
    }

    /** Goes on without the new store, which keeps its copy, until {@link #catchUp}. */
    MoveRig suspend() {
        boots = reports.stream()
                .map(report -> ShardFacts.bootOfLink(
                        ShardFacts.oldBootOf(report.facts().boot()), ""))
                .toList();
        suspension = true;
        return raise().awaitFacts(facts -> facts.move().suspended());
    }

    MoveRig catchUp() {
        suspension = true;
        boots = reports.stream().map(report -> report.facts().boot()).toList();
        raise().awaitFacts(facts -> !facts.move().suspended());
        suspension = false;
        return this;
    }

    /** Says whether the old store then swept its tombstones. */
    boolean staySuspendedForAMinute() {
        return LoneAgent.outlastAMinute(driver, orders);
    }

    /** As rollback --all does. Returns once the new store is empty again. */
    MoveRig remove() {
        commitRemoval().awaitFacts(facts -> facts.move() == null);
        awaitUntil(() -> next.stream().allMatch(MoveRig::isEmpty));
        leftovers = null;
        return this;
    }

    /** As the controllers note it: a link that is alone already takes no later epoch from a repeated order. */
    private Epoch aloneAt() {
        return new Epoch(reports.stream()
                .flatMap(report -> report.facts().routes().stream())
                .mapToLong(route -> route.epoch().value())
                .min()
                .orElseThrow());
    }

    /** As an operator does who leaves the other store's tables. */
    MoveRig stopClearing() {
        leftovers = null;
        return raise();
    }

    /** Returns before the new tables are dropped. */
    MoveRig commitRemoval() {
        detach();
        leftovers = new Leftovers(move.store(), move.design(), added.id(), false, aloneAt());
        slicing = slicing.towards(null);
        stage = null;
        boots = null;
        paused = true;
        shapedAt = nextEpoch();
        return raise().awaitRoutes();
    }

    static boolean isEmpty(Database shard) {
        try {
            return shard.tables().isEmpty();
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Asks after each of the agent's reports. */
    void awaitUntil(BooleanSupplier holds) {
        await(_ -> holds.getAsBoolean());
    }

    /** What {@code start} asks before it attaches the new store again. */
    void inspectReattach() {
        driver.requireFit(new Inspection.OfReattach(name, store, move, amendment, null).under(DirectSql.REFUSED));
    }

    MoveRig attachAgain() {
        return beginAttachingAgain().catchUp();
    }

    /** Leaves the links suspended. */
    MoveRig beginAttachingAgain() {
        endDetach();
        suspension = true;
        raise().awaitFacts(facts -> facts.mirror() != null && facts.move().suspended());
        suspension = false;
        return this;
    }

    /** As when the new store restarts before any agent has heard of the suspension. */
    MoveRig attachAgainByAReadmit() {
        endDetach();
        publish(DatasetOrders.Stage.ACTIVE);
        return awaitFacts(facts -> facts.mirror() != null).beginReadmit().awaitRoutes();
    }

    private void endDetach() {
        move = new MoveOrders(move.store(), move.design(), false, epoch);
        stage = MigrationOrders.Stage.MIRRORING;
        round++;
        repair = MigrationOrders.RepairSource.OLD;
    }

    /** Returns once the link has opened again unaided. A new store that has lost its copy hands its slices back. */
    MoveRig restore(Database.Backup backup) throws SQLException {
        if (asksAfterRestoring(backup)) {
            throw new AssertionError("the link waits for an operator: " + reports);
        }
        return noteAuthority();
    }

    /** For a disk on which direct SQL has written a record that had a later write: only an operator's word opens the link. */
    MoveRig restoreAccepting(Database.Backup backup) throws SQLException {
        if (!asksAfterRestoring(backup)) {
            throw new AssertionError("the link opened without an operator's word");
        }
        acceptDisks().awaitFacts(this::isOpen);
        return noteAuthority();
    }

    private boolean asksAfterRestoring(Database.Backup backup) throws SQLException {
        backup.restore();
        readmit().await(report -> asksToAcceptDisks() || (report.facts() != null && isOpen(report.facts())));
        return asksToAcceptDisks();
    }

    private boolean asksToAcceptDisks() {
        return reports.stream()
                .anyMatch(report -> String.valueOf(report.progress().waiting()).contains("--accept-disks"));
    }

    private boolean isOpen(ShardFacts facts) {
        return facts.routes().stream().allMatch(route -> route.epoch().equals(epoch));
    }

    private MoveRig noteAuthority() {
        authority = reports.getFirst().facts().routes().getFirst().authority();
        return this;
    }

    MoveRig acceptDisks() {
        move = move.accepting(epoch);
        readmit = true;
        publish(DatasetOrders.Stage.ACTIVE);
        readmit = false;
        return this;
    }

    /** The first link's, as of the last step. */
    ShardReport report() {
        return reports.getFirst();
    }

    /** Returns once the agent has new sessions in the place of those that this ended. */
    Database.Backup backUp(Database store) throws SQLException {
        Database.Backup backup = store.backUp();
        long before = reports.getFirst().look();
        await(report -> report.look() > before + 2 && report.progress().waiting() == null);
        return backup;
    }

    /** An old store that has lost its disk, and has been given these tables again. */
    Database.Backup backUpTablesAlone(String tables) throws SQLException {
        return backUp(old).writtenAtOnce("""
                DO $$ BEGIN EXECUTE (SELECT 'DROP SCHEMA ' || string_agg(nspname, ', ') || ' CASCADE' FROM pg_namespace WHERE nspname ~ '^switchback'); END $$;
                TRUNCATE %s""".formatted(tables));
    }

    /** Returns once the first link's outboxes are empty, and both of its stores have a mark at the ends of the journals. */
    MoveRig awaitMark() {
        Epoch last = side(false).fences().read().orElseThrow().readmit();
        await(_ -> entries(old) == 0
                && entries(next.getFirst()) == 0
                && side(false).journal().past().marks().stream()
                        .anyMatch(mark -> mark.readmit().equals(last)
                                && side(true).journal().end(last).equals(Optional.of(mark.inOld()))
                                && side(false).journal().end(last).equals(Optional.of(mark.inNew()))));
        return this;
    }

    /** From the next step on, as a dataset has them that was adopted after the controllers' recovery. */
    void useEpochsPast(long least) {
        era = new Epoch(least);
    }

    /** What a crash of the old server does to it, short of losing anything. */
    void forgetTheOldRun() throws SQLException {
        old.alter("UPDATE " + Names.of(name).state() + ".boot SET token = 'again', admitted = false");
        oldRun = "again";
    }

    /** False if the sweep could not begin, and an agent would try again later. */
    boolean trySweep() {
        return LoneAgent.sweep(driver, orders);
    }

    MoveRig sweep() {
        await(_ -> trySweep());
        return this;
    }

    /** Returns once the intent is out. */
    MoveRig readmit() {
        // The latest report may be from before forgetTheOldRun.
        awaitFacts(facts ->
                facts.mirror() != null && !facts.admitted() && facts.boot().startsWith(oldRun));
        return beginReadmit();
    }

    /** As the controllers do, it gives a further readmit if a store has begun another run than the last one named. */
    void readmitUntilOpen() {
        readmit();
        while (!awaitOpenOrAnotherRun().equals(boots.getFirst())) {
            beginReadmit();
        }
    }

    /** Waits for either, and gives the run. */
    private String awaitOpenOrAnotherRun() {
        awaitFacts(facts -> !facts.boot().equals(boots.getFirst())
                || facts.routes().stream().allMatch(new Route(epoch, authority)::equals));
        return reports.getFirst().facts().boot();
    }

    MoveRig beginReadmit() {
        boots = reports.stream().map(report -> report.facts().boot()).toList();
        oldRun = "";
        readmit = true;
        raise();
        readmit = false;
        return this;
    }

    MoveRig start() throws SQLException {
        return start(Json.MAPPER.createObjectNode(), 1, null);
    }

    /** Lets the copy run, and waits for the first verdict. */
    MoveRig fill() {
        paused = false;
        publish(DatasetOrders.Stage.ACTIVE);
        return awaitFacts(facts -> facts.mirror().built() && facts.mirror().verifiedRound() == round);
    }

    MoveRig verify() {
        return repair(null);
    }

    MoveRig repair(MigrationOrders.RepairSource source) {
        round++;
        repair = source;
        return fill();
    }

    MoveRig cutOver() {
        Rig.require(faults().isEmpty(), faults());
        return beginHandoff(false).awaitRoutes();
    }

    MoveRig beginHandoff(boolean toOld) {
        authority = toOld ? layout.id() : added.id();
        return raise();
    }

    /** Has {@link #start} run this on the old store between its inspection and its orders. */
    MoveRig afterDesigning(String sql) {
        afterDesigning = sql;
        return this;
    }

    /** Orders a cutover whatever the faults, as a controller would that had yet to hear of them. */
    boolean isHandoffDeclined() {
        authority = added.id();
        raise().awaitFacts(facts ->
                facts.routes().stream().allMatch(route -> route.epoch().equals(epoch))
                        && Stream.of(true, false)
                                .anyMatch(end -> side(end)
                                        .fences()
                                        .read()
                                        .orElseThrow()
                                        .fences()
                                        .getFirst()
                                        .authority()));
        return side(true).fences().read().orElseThrow().fences().getFirst().authority();
    }

    /** Returns with the verdict that follows. */
    MoveRig amend() {
        return inspectAmendment().verify();
    }

    /** What {@code plan} asks after the rehearsal, of a move to an empty store. */
    Misfits lookAhead() throws SQLException {
        try (Database empty = Database.newStore()) {
            StoreSpec target = new StoreSpec("next", List.of(empty.url()));
            Plan asItIs = Fixtures.plan(Json.MAPPER.createObjectNode(), target.name(), null);
            return driver.misfits(new Misfits.OfPlan(
                    new Inspection.OfPlan(store, slicing, layout, asItIs, target), Duration.ofMinutes(1)));
        }
    }

    /** What {@code amend} would find. */
    Inspection.Amended surveyForAmend() {
        return driver.inspect(
                new Inspection.OfAmendment(store, slicing, layout, added, plan, false, move, amendment, null));
    }

    /** The agent gets it with the next orders. */
    MoveRig inspectAmendment() {
        Inspection.Amended found = surveyForAmend();
        added = found.layout();
        Epoch least = amendment == null ? null : amendment.leastEpoch();
        if (found.changes().contains(Amendment.REREADS)) {
            least = nextEpoch();
        }
        amendment = new Amendment(found.follows() + 1, found.structures(), least);
        return this;
    }

    /** Returns once writes are acknowledged under the amendment, perhaps before all values are carried. */
    MoveRig beginAmending() {
        round++;
        publish(DatasetOrders.Stage.ACTIVE);
        await(_ -> Stream.of(true, false).map(this::side).allMatch(end -> {
            try (Session session = ((PostgresSide) end).datasetShard().server().brief()) {
                return !CodeVersion.read(session, Names.of(name)).lacks(amendment);
            }
        }));
        return this;
    }

    /** Leaves every later step to the test. */
    void stopAgent() {
        agent.stop();
    }

    MoveRig startAgent() {
        agent = new LoneAgent(driver);
        agent.obey(orders);
        return this;
    }

    /** With sessions of its own, since the store may have been replaced. */
    void installNewStore() {
        try (PostgresDriver afresh = new PostgresDriver()) {
            afresh.openSide(orders, 0, false).install(orders, Rig.PATIENT);
        }
    }

    /** Has one end take in the amendment, while the agent is stopped. */
    void refit(boolean isOld) {
        refit(isOld, Rig.PATIENT);
    }

    void refit(boolean isOld, LockAttempt attempt) {
        draftOrders(DatasetOrders.Stage.ACTIVE);
        side(isOld).refit(orders, attempt);
    }

    boolean carryValues(boolean inOld) {
        return (inOld ? side(true) : driver.openNewSide(orders, 0, this::commit)).carryValues(orders);
    }

    MoveRig rollBack() {
        return beginHandoff(true).awaitRoutes();
    }

    MoveRig contract() {
        commitContract().awaitFacts(facts -> facts.move() == null);
        leftovers = null;
        return this;
    }

    void release() {
        epoch = nextEpoch();
        publish(DatasetOrders.Stage.RELEASING);
        await(ShardReport::released);
    }

    MoveRig beginContract() {
        stage = MigrationOrders.Stage.CONTRACTING;
        return raise();
    }

    /** Returns before the old tables are dropped. */
    MoveRig commitContract() {
        beginContract().awaitFacts(facts -> facts.move().alone());
        leftovers = new Leftovers(store, move.design(), added.id(), true, aloneAt());
        store = move.store();
        slicing = move.design().slicing();
        layout = added;
        stage = null;
        boots = null;
        shapedAt = nextEpoch();
        return raise().awaitRoutes();
    }

    /** For a store that is an ordinary shard again, as far as the controllers know. */
    MoveRig readmitAlone() {
        awaitFacts(facts -> !facts.admitted());
        boots = reports.stream().map(report -> report.facts().boot()).toList();
        return raise();
    }

    /** As controllers do that are restored from before it. */
    MoveRig forgetAmendment() {
        amendment = null;
        return raise();
    }

    /** As of the last step. */
    List<Blocker> faults() {
        return reports.stream()
                .flatMap(report -> report.facts().mirror().faults().stream())
                .toList();
    }

    List<String> faultyKeys(String code) {
        return faults().stream()
                .filter(fault -> fault.code().equals(code))
                .flatMap(fault -> fault.keys().stream())
                .toList();
    }

    /** From the next orders on. */
    MoveRig pause() {
        paused = true;
        return this;
    }

    MoveRig awaitFault(String code) {
        return awaitFacts(facts ->
                facts.mirror().faults().stream().anyMatch(fault -> fault.code().equals(code)));
    }

    void awaitNoFault() {
        awaitFacts(facts -> facts.mirror().faults().isEmpty());
    }

    /** Returns once that link says so, or has opened at the last epoch. */
    void awaitWaitingOf(int link, String words) {
        await(report -> report.shard() != link
                || String.valueOf(report.progress().waiting()).contains(words)
                || (report.facts() != null && report.facts().routes().contains(new Route(epoch, authority))));
    }

    void awaitWaiting(String words) {
        await(report -> String.valueOf(report.progress().waiting()).contains(words));
    }

    /** One end of the first link, for a test that takes steps itself. */
    Side side(boolean isOld) {
        return side(0, isOld);
    }

    Side side(int link, boolean isOld) {
        return driver.openSide(orders, link, isOld);
    }

    SideLook lookAtNew(int link) {
        return side(link, false).look(orders, "").orElseThrow();
    }

    /** Begins a transaction in the first new shard. */
    HeldSession begin(String sql) throws SQLException {
        return begin(next.getFirst().connectApplication(), sql);
    }

    HeldSession begin(Connection connection, String sql) throws SQLException {
        HeldSession session = new HeldSession(next.getFirst(), connection, link -> side(link, true));
        try {
            return session.run(sql);
        } catch (SQLException e) {
            session.close();
            throw e;
        }
    }

    DatasetOrders orders() {
        return orders;
    }

    int bucketOf(String key) {
        return slicing.sliceOf(List.of(key)).bucket();
    }

    Map<List<String>, String> records() {
        Map<List<String>, String> all = new LinkedHashMap<>();
        List<Epoch> epochs = Collections.nCopies(slicing.bucketsPerShard(), epoch);
        for (int shard = 0; shard < slicing.routedShards(); shard++) {
            List<String> after = null;
            do {
                List<RecordResult> page =
                        Rig.served(agent.serve(new ListRequest(orders.name(), shard, epochs, after, 1000, shapedAt)));
                page.forEach(result -> all.put(result.key(), result.record()));
                after = page.isEmpty() ? null : page.getLast().key();
            } while (after != null);
        }
        return all;
    }

    /** One reply. */
    List<RecordResult> page(int shard, List<String> after) {
        return Rig.served(list(shard, after));
    }

    DataReply list(int shard, List<String> after) {
        List<Epoch> epochs = Collections.nCopies(slicing.bucketsPerShard(), epoch);
        return agent.serve(new ListRequest(orders.name(), shard, epochs, after, 1000, shapedAt));
    }

    Operation operation(Operation.Kind kind, List<String> key, String body) {
        return new Operation(kind, key, epoch, body, null, null);
    }

    DataReply send(Operation.Kind kind, String key, String body) {
        return batch(List.of(operation(kind, List.of(key), body)));
    }

    /** The new store's routed writes, with the test in the agent's place as their holder. */
    Authority holding(Committer committer) {
        return driver.openNewSide(orders, 0, committer).shard().authority();
    }

    /** The same, with a holder that does what the old store says. */
    Authority holding() {
        return holding(this::commit);
    }

    private void commit(Held held) {
        if (side(true).decisions().land(held.sealed()) instanceof Verdict.No no) {
            held.rollBack();
            throw no.cause() == Verdict.Cause.BUSY
                    ? new StoreException(StoreException.Kind.CONTENDED, "shard_busy", no.message(), null)
                    : new StoreException(StoreException.Kind.REJECTED, "misfit", no.message(), null);
        }
        held.commit();
    }

    /** Has the old store take a write whose holder then dies. It is lost until an agent rolls it forward. */
    void lose(String sql) throws SQLException {
        try (HeldSession session = begin(sql).seal()) {
            assertThat(session.land()).isEqualTo(Verdict.Yes.CONFIRMED);
        }
    }

    DataReply batch(List<Operation> operations) {
        return agent.serve(new DataRequest(orders.name(), 0, operations, authority));
    }

    Collection<List<Operation>> byShard(List<Operation> operations) {
        return operations.stream()
                .collect(Collectors.groupingBy(
                        each -> slicing.sliceOf(each.key()).shard()))
                .values();
    }

    /** Runs a transaction on the authority of a move to one shard, and sees it into both stores. A no is told as a router tells it. */
    DataReply wrapped(String sql) throws SQLException {
        if (authority.equals(layout.id())) {
            return commitAndSettle(sql);
        }
        try (HeldSession session = begin(sql)) {
            return switch (session.commit()) {
                case Verdict.No no ->
                    DataReply.failed(
                            no.cause() == Verdict.Cause.MISFIT ? 422 : 503,
                            no.cause().name().toLowerCase(Locale.ROOT),
                            no.sqlState() + ": " + no.message());
                case Verdict.Yes(String unconfirmed)
                when unconfirmed != null -> DataReply.failed(504, "08007", unconfirmed);
                default -> new DataReply.Served(List.of());
            };
        }
    }

    private DataReply commitAndSettle(String sql) throws SQLException {
        try (Connection connection = old.connectApplication()) {
            PortSession port = new PortSession(connection, store.name(), orders.name());
            List<Epoch> epochs = List.of(Json.MAPPER.treeToValue(port.enter().at("/links/0/epochs"), Epoch[].class));
            long transaction = Long.parseLong(port.begin().text("SELECT pg_current_xact_id()"));
            Database.execute(connection, sql);
            port.run("COMMIT");
            return settle(
                    new SettleRequest(orders.name(), layout.id(), new SqlTicket.Part(0, epochs), transaction, false));
        }
    }

    /** As the port asks before it shows what a session has read in the old store. */
    DataReply settleRead() {
        return settle(new SettleRequest(
                orders.name(),
                layout.id(),
                new SqlTicket.Part(0, Collections.nCopies(slicing.bucketsPerShard(), epoch)),
                0,
                false));
    }

    private DataReply settle(SettleRequest request) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        DataReply reply;
        do {
            reply = agent.serve(request);
        } while (reply instanceof DataReply.Failed(Problem problem)
                && problem.status() == 503
                && deadline - System.nanoTime() > 0);
        return reply;
    }

    /** The rows of all the new shards, once the outboxes are empty. */
    List<String> newRows(List<String> tables) throws SQLException {
        await(_ -> entries(old) == 0 && next.stream().allMatch(shard -> entries(shard) == 0));
        List<String> rows = new ArrayList<>();
        for (Database shard : next) {
            rows.addAll(shard.rowsOf(tables));
        }
        return rows;
    }

    /** Returns once the old store's outbox has this many. */
    void awaitEntries(int entries) {
        await(_ -> entries(old) == entries);
    }

    private int entries(Database shard) {
        try {
            return shard.texts("SELECT 1 FROM " + Names.of(name).move() + ".outbox")
                    .size();
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private Epoch nextEpoch() {
        Epoch least = amendment == null ? null : amendment.leastEpoch();
        return (least != null && least.isAfter(epoch) ? least : epoch).max(era).next();
    }

    private MoveRig raise() {
        epoch = nextEpoch();
        publish(DatasetOrders.Stage.ACTIVE);
        return this;
    }

    private void publish(DatasetOrders.Stage datasetStage) {
        draftOrders(datasetStage);
        agent.obey(orders);
    }

    private void draftOrders(DatasetOrders.Stage datasetStage) {
        List<Route> routes = Collections.nCopies(slicing.bucketsPerShard(), new Route(epoch, authority));
        orders = new DatasetOrders(
                name,
                datasetStage,
                store,
                slicing,
                layout,
                stage == null
                        ? null
                        : new MigrationOrders(
                                plan,
                                added,
                                stage,
                                paused,
                                Throttle.DEFAULT,
                                round,
                                repair,
                                false,
                                false,
                                move,
                                amendment),
                IntStream.range(0, slicing.routedShards())
                        .mapToObj(shard -> new ShardOrders(
                                LoneAgent.NAME,
                                epoch,
                                routes,
                                boots == null ? null : boots.get(shard),
                                readmit,
                                suspension))
                        .toList(),
                shapedAt,
                leftovers);
    }

    MoveRig awaitRoutes() {
        return awaitFacts(facts -> facts.routes().stream().allMatch(new Route(epoch, authority)::equals));
    }

    MoveRig awaitFacts(Predicate<ShardFacts> holds) {
        await(report -> report.facts() != null && holds.test(report.facts()));
        return this;
    }

    private void await(Predicate<ShardReport> holds) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        do {
            Rig.require(deadline - System.nanoTime() > 0, reports);
            try {
                reports = agent.nextReports().stream()
                        .sorted(Comparator.comparingInt(ShardReport::shard))
                        .toList();
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
        } while (reports.size() < slicing.routedShards()
                || !reports.stream().allMatch(report -> report.ordersEpoch().equals(epoch) && holds.test(report)));
    }

    @Override
    public void close() throws SQLException {
        agent.close();
        driver.close();
        for (Database shard : Stream.concat(oldShards.stream(), next.stream()).toList()) {
            shard.close();
        }
    }
}
