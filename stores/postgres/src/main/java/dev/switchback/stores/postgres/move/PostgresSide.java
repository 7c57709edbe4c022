package dev.switchback.stores.postgres.move;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.api.Contents;
import dev.switchback.stores.api.Copies;
import dev.switchback.stores.api.Decisions;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.api.Journal;
import dev.switchback.stores.api.Loads;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.MaterializedViews;
import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.Seals;
import dev.switchback.stores.api.Sequences;
import dev.switchback.stores.api.Shard;
import dev.switchback.stores.api.Siblings;
import dev.switchback.stores.api.Side;
import dev.switchback.stores.api.SideLook;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.Tombstones;
import dev.switchback.stores.api.Versions;
import dev.switchback.stores.postgres.catalog.ExtensionRows;
import dev.switchback.stores.postgres.catalog.Preparing;
import dev.switchback.stores.postgres.catalog.WholeDatabase;
import dev.switchback.stores.postgres.codegen.drift.Facts;
import dev.switchback.stores.postgres.codegen.record.Keyless;
import dev.switchback.stores.postgres.jdbc.CommitMode;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Alteration;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.move.copy.PostgresContents;
import dev.switchback.stores.postgres.move.copy.PostgresCopies;
import dev.switchback.stores.postgres.move.copy.PostgresLoads;
import dev.switchback.stores.postgres.move.copy.PostgresRanges;
import dev.switchback.stores.postgres.move.copy.PostgresVersions;
import dev.switchback.stores.postgres.move.recovery.PostgresJournal;
import dev.switchback.stores.postgres.move.recovery.PostgresTombstones;
import dev.switchback.stores.postgres.move.recovery.RemadeColumns;
import dev.switchback.stores.postgres.move.schema.JointInstall;
import dev.switchback.stores.postgres.move.schema.LateKeys;
import dev.switchback.stores.postgres.move.schema.MoveInstaller;
import dev.switchback.stores.postgres.move.schema.OldReaders;
import dev.switchback.stores.postgres.move.schema.PostgresMaterializedViews;
import dev.switchback.stores.postgres.move.schema.RowIndexes;
import dev.switchback.stores.postgres.move.schema.WithdrawnTables;
import dev.switchback.stores.postgres.move.stream.DirectListeners;
import dev.switchback.stores.postgres.move.stream.LinkCalls;
import dev.switchback.stores.postgres.move.stream.PostgresDecisions;
import dev.switchback.stores.postgres.move.stream.PostgresOutbox;
import dev.switchback.stores.postgres.move.stream.PostgresSeals;
import dev.switchback.stores.postgres.move.stream.PostgresSequences;
import dev.switchback.stores.postgres.shard.Builder;
import dev.switchback.stores.postgres.shard.CarriedRules;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.shard.EndingKeys;
import dev.switchback.stores.postgres.shard.MoveEnding;
import dev.switchback.stores.postgres.shard.OwedValues;
import dev.switchback.stores.postgres.shard.PostgresShard;
import dev.switchback.stores.postgres.shard.Regeneration;
import dev.switchback.stores.postgres.shard.UniqueRule;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One end of a link, on one PostgreSQL server.
 *
 * @param ending of each call that writes records
 * @param peer the link's other end
 * @param calls shared with the server's other links
 * @param newShardCheck fails unless the link's new shard may be given the move's tables
 * @param orderCheck fails unless the link's two shards sort its keys alike
 */
public record PostgresSide(
        DatasetShard datasetShard,
        Move move,
        int link,
        CommitMode ending,
        DatasetShard peer,
        ServerCalls calls,
        JointInstall jointInstall,
        Consumer<DatasetOrders> newShardCheck,
        Consumer<DatasetOrders> orderCheck)
        implements Side {
    @Override
    public Shard shard() {
        return new PostgresShard(datasetShard, ending);
    }

    @Override
    public Optional<Epoch> epochSinceTheEnd() {
        return datasetShard
                .installed()
                .filter(held -> !held.moving()
                        && held.mirror() == null
                        && held.layout().equals(move.layout().id()))
                .map(_ -> {
                    try (Session session = datasetShard.server().background()) {
                        return new Epoch(session.number(
                                datasetShard.names().template().fill("SELECT max(epoch) FROM ${state}.fences")));
                    }
                });
    }

    @Override
    public Fences fences() {
        return new PostgresFences(this);
    }

    @Override
    public Outbox outbox() {
        return new PostgresOutbox(datasetShard, link);
    }

    @Override
    public Decisions decisions() {
        return new PostgresDecisions(datasetShard, link);
    }

    @Override
    public Seals seals() {
        return new PostgresSeals(datasetShard, link, calls.seals);
    }

    @Override
    public Copies copies() {
        return new PostgresCopies(datasetShard, link);
    }

    @Override
    public Contents contents() {
        return new PostgresContents(datasetShard, link, ending);
    }

    @Override
    public Versions versions() {
        return new PostgresVersions(datasetShard, link);
    }

    @Override
    public Ranges ranges() {
        return new PostgresRanges(datasetShard, link);
    }

    @Override
    public Tombstones tombstones() {
        return new PostgresTombstones(new LinkCalls(datasetShard, link));
    }

    @Override
    public Journal journal() {
        return new PostgresJournal(new LinkCalls(datasetShard, link));
    }

    @Override
    public Optional<Siblings> siblings() {
        return PostgresSiblings.of(new LinkCalls(datasetShard, link));
    }

    @Override
    public Optional<Sequences> sequences() {
        return move.transplant().sequences().isEmpty()
                ? Optional.empty()
                : Optional.of(new PostgresSequences(datasetShard, link, move.hasOneLink()));
    }

    @Override
    public Optional<MaterializedViews> materializedViews() {
        return WholeDatabase.isHeldBy(move.layout())
                ? Optional.of(new PostgresMaterializedViews(datasetShard, move.isOld()))
                : Optional.empty();
    }

    @Override
    public Optional<SideLook> look(DatasetOrders orders, String oldFingerprint) {
        datasetShard
                .server()
                .standbys()
                .notesOf(datasetShard.names())
                .clearIfDue(datasetShard.server(), datasetShard.names());
        MoveLooker looker = new MoveLooker(
                datasetShard, asOrdered(orders), orders.layout(), Objects.requireNonNull(orders.migration()));
        return calls.looks.ask(
                looker, new MoveLooker.Asked(link, orders.shards().get(link), oldFingerprint), looker::look);
    }

    @Override
    public List<Blocker> obstaclesToCutover() {
        String writers = "[]";
        boolean hasNotified;
        try (Session old = peer.server().background()) {
            hasNotified = DirectListeners.hasNotified(old, datasetShard.names().template());
            if (old.hasRelation(datasetShard.names().move() + ".port_writers")) {
                writers = old.texts(datasetShard.names().template().render("move/move_preparing#writers"))
                        .getFirst();
            }
        }
        String ofPort = writers;
        return calls.obstacles.ask(List.of(ofPort, hasNotified), () -> obstaclesTo(ofPort, hasNotified));
    }

    private List<Blocker> obstaclesTo(String writers, boolean hasNotified) {
        try (Session session = datasetShard.server().background()) {
            Preparing preparing = Preparing.of(
                    session, Installed.require(session, datasetShard.names()).tables(), writers);
            return Stream.concat(
                            preparing.againstCutover().stream(),
                            DirectListeners.againstCutover(session, hasNotified).stream())
                    .toList();
        }
    }

    @Override
    public List<String> endingRules(DatasetOrders orders) {
        List<UniqueRule> ofOld;
        try (Session old = peer.server().background()) {
            ofOld = UniqueRule.of(old, orders.layout());
        }
        if (ofOld.isEmpty()) {
            return List.of();
        }
        Layout added = asOrdered(orders).layout();
        return calls.endingRules.ask(List.of(ofOld, added), () -> {
            try (Session session = datasetShard.server().background()) {
                return EndingKeys.rulesOfMove(ofOld, UniqueRule.of(session, added), move.links());
            }
        });
    }

    @Override
    public void install(DatasetOrders orders, LockAttempt attempt) {
        StoreSpec store = move.isOld()
                ? orders.store()
                : Objects.requireNonNull(
                                Objects.requireNonNull(orders.migration()).move())
                        .store();
        AtomicBoolean made = new AtomicBoolean();
        InstallTurns.inTurn(store.shards().get(move.shard()), () -> {
            // Another of the server's links has had its turn meanwhile.
            if (move.ownLinks().size() > 1 && fences().read().isPresent()) {
                return;
            }
            if (!move.isOld()) {
                newShardCheck.accept(orders);
            }
            new MoveInstaller(datasetShard, asOrdered(orders), attempt).install(orders);
            made.set(true);
        });
        if (made.get() && !move.isOld()) {
            new LateKeys(datasetShard).learnOrderOf(peer);
        }
    }

    @Override
    public void installAfter(Runnable first, DatasetOrders orders, LockAttempt attempt) {
        jointInstall.beside(
                first,
                orders.shards().size(),
                awaitFirst -> new MoveInstaller(datasetShard, asOrdered(orders), attempt)
                        .installOldIfReady(orders, awaitFirst));
        install(orders, attempt);
    }

    @Override
    public void warmCourier() {
        datasetShard.server().warming().courier(datasetShard.server(), datasetShard.names(), link);
    }

    @Override
    public void warmTraffic(int sessions) {
        Server server = datasetShard.server();
        // The old store's have been taking the landings, so it has as many as the load needs. Those would wait for a
        // further login.
        int needed = move.isOld() ? Math.clamp(server.openForegroundSessions(), 1, sessions) : sessions;
        server.warming().traffic(server, datasetShard.names(), link, needed);
    }

    @Override
    public void takeTypeNumbers(Fences.Occasion occasion) {
        new CarriedTypeNumbers(this).take(occasion);
    }

    @Override
    public void keepLocks(Epoch epoch) {
        datasetShard
                .server()
                .keepLocksOf(
                        peer.server(),
                        () -> fences().read()
                                .filter(own -> !own.alone() && !hasOpenedAfter(own, epoch))
                                .isEmpty());
    }

    /** It has then been passed the locks again, by the run that the other server has now. */
    private static boolean hasOpenedAfter(Standing own, Epoch epoch) {
        return own.fences().stream()
                .anyMatch(fence -> fence.authority() && fence.epoch().isAfter(epoch));
    }

    @Override
    public Map<String, String> uncarriedRows() {
        if (!WholeDatabase.isHeldBy(move.layout())) {
            return Map.of();
        }
        try (Session session = datasetShard.server().brief()) {
            return ExtensionRows.ofReadableTables(session);
        }
    }

    @Override
    public Optional<Loads> loads() {
        return move.isOld() ? Optional.empty() : Optional.of(new PostgresLoads(datasetShard, link));
    }

    @Override
    public String armTriggers(DatasetOrders orders, LockAttempt attempt) {
        if (!move.isOld()) {
            orderCheck.accept(orders);
        }
        return new MoveInstaller(datasetShard, asOrdered(orders), attempt).armTriggers(orders);
    }

    @Override
    public void shutOutIndexes() {
        new OldReaders(datasetShard).shutOutIndexes();
    }

    @Override
    public void withdrawTables(LockAttempt attempt) {
        new WithdrawnTables(datasetShard).withdraw(move, attempt);
    }

    @Override
    public void outlastReaders(LockAttempt attempt) {
        new WithdrawnTables(datasetShard).requireNoObstacle(move);
        new OldReaders(datasetShard).shutOut(move.layout().id(), attempt);
    }

    @Override
    public Basis basis() {
        // The slices are closed meanwhile, and the sessions of the looks have these plans.
        try (Session session = datasetShard.server().brief()) {
            // No verdict covers a row that is in no record.
            return new Basis(Keyless.fault(session, datasetShard.names())
                    .map(Blocker::code)
                    .orElseGet(
                            () -> session.texts(datasetShard.names().template().render("move/move_fences#basis"))
                                    .getFirst()));
        }
    }

    @Override
    public void requireBasis(Basis ofOld) {
        try (Session session = datasetShard.server().foreground()) {
            session.texts(
                    datasetShard.names().template().render("move/move_fences#require_basis"),
                    link,
                    ofOld.fingerprint());
        }
    }

    @Override
    public boolean build() {
        return calls.builds.ask(move.layout().id(), this::buildForAll);
    }

    private boolean buildForAll() {
        SqlTemplate template =
                datasetShard.names().template().with("layout", move.layout().id());
        try (Session session = datasetShard.server().background()) {
            if (!session.isTrue(template.render("move/move_ranges#all_copied"))) {
                return false;
            }
        }
        return Builder.alone(datasetShard.server(), datasetShard.names(), session -> {
            if (!session.isTrue(template.fill("SELECT NOT built AND layout = ${layout} FROM ${move}.move"))) {
                return "";
            }
            move.transplant().indexes().forEach(index -> Builder.build(session, index));
            List<String> tables =
                    Installed.read(session, datasetShard.names()).orElseThrow().tables();
            session.execute("ANALYZE " + String.join(", ", tables));
            return Facts.agreeOnBuiltIndexes(session, datasetShard.names())
                    + template.fill("UPDATE ${move}.move SET built = true WHERE layout = ${layout};");
        });
    }

    @Override
    public void prepareRefit(DatasetOrders orders, LockAttempt attempt) {
        if (isWithdrawn()) {
            return;
        }
        new RemadeColumns(datasetShard, peer(), link)
                .requireNone(asOrdered(orders).amendment());
        refitFor(orders).prepare(attempt);
    }

    @Override
    public void refit(DatasetOrders orders, LockAttempt attempt) {
        if (isWithdrawn()) {
            return;
        }
        refitFor(orders).run(attempt, swapping -> {
            if (!move.isOld()) {
                new LateKeys(datasetShard).announceOrderOf(peer, swapping);
            }
        });
    }

    @Override
    public void upgradeAlone(DatasetOrders orders, LockAttempt attempt) {
        boolean isDue;
        try (Session session = datasetShard.server().brief()) {
            isDue = CodeVersion.read(session, datasetShard.names()).isOfEarlierRelease();
        }
        if (isDue) {
            refit(orders, attempt);
        }
    }

    /** Such tables are only read until their drop, so their functions may stay as they are. */
    private boolean isWithdrawn() {
        return move.isOld() && !new WithdrawnTables(datasetShard).names().isEmpty();
    }

    private Regeneration refitFor(DatasetOrders orders) {
        Move ordered = asOrdered(orders);
        if (move.isOld() && !Alteration.of(ordered.amendment()).annexes().isEmpty()) {
            new RowIndexes(datasetShard, ordered).build();
        }
        storeDeposits();
        return new Regeneration(datasetShard, orders.layout(), ordered.layout(), ordered, ordered.amendment());
    }

    private void storeDeposits() {
        try (Session session = datasetShard.server().background()) {
            MoveEnding.storeDeposits(session, datasetShard.names());
        }
    }

    @Override
    public boolean carryValues(DatasetOrders orders) {
        return new OwedValues(datasetShard).carrySome(orders, move.isOld(), link, ending);
    }

    @Override
    public void addRules(DatasetOrders orders, LockAttempt attempt) {
        new CarriedRules(datasetShard).add(asOrdered(orders).amendment(), attempt);
        new LateKeys(datasetShard).finish(attempt);
    }

    /** An amendment changes a move's orders while its sides stay open. */
    private Move asOrdered(DatasetOrders orders) {
        return Move.of(orders, link, move.isOld());
    }
}
