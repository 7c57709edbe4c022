package dev.switchback.stores.postgres;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.doctor.Finding;
import dev.switchback.protocol.operator.Misfits;
import dev.switchback.protocol.operator.PlanDraft;
import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.Feeders;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.orders.Leftovers;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MoveOrders;
import dev.switchback.protocol.routing.PortBackends;
import dev.switchback.protocol.search.IndexInspection;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.protocol.spec.DirectSql;
import dev.switchback.protocol.spec.Link;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.api.Committer;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.MoveLeftovers;
import dev.switchback.stores.api.PortClaims;
import dev.switchback.stores.api.Shard;
import dev.switchback.stores.api.StoreDriver;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.Watch;
import dev.switchback.stores.postgres.catalog.DefaultSettings;
import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.catalog.Inspector;
import dev.switchback.stores.postgres.catalog.Owners;
import dev.switchback.stores.postgres.catalog.SearchPath;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.catalog.WholeDatabase;
import dev.switchback.stores.postgres.index.FeedInstaller;
import dev.switchback.stores.postgres.index.PostgresFeed;
import dev.switchback.stores.postgres.index.UnfedAuthority;
import dev.switchback.stores.postgres.jdbc.ChangePoller;
import dev.switchback.stores.postgres.jdbc.ChangePollers;
import dev.switchback.stores.postgres.jdbc.CommitMode;
import dev.switchback.stores.postgres.jdbc.ConfirmedReads;
import dev.switchback.stores.postgres.jdbc.Place;
import dev.switchback.stores.postgres.jdbc.ReplyLimit;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.model.Moving;
import dev.switchback.stores.postgres.move.PostgresSide;
import dev.switchback.stores.postgres.move.ServerCalls;
import dev.switchback.stores.postgres.move.recovery.LastWrites;
import dev.switchback.stores.postgres.move.schema.EarlierMove;
import dev.switchback.stores.postgres.move.schema.JointInstall;
import dev.switchback.stores.postgres.move.schema.PostgresLeftovers;
import dev.switchback.stores.postgres.move.schema.SpareLeftovers;
import dev.switchback.stores.postgres.move.stream.Sealing;
import dev.switchback.stores.postgres.plan.Amender;
import dev.switchback.stores.postgres.plan.DatasetFinder;
import dev.switchback.stores.postgres.plan.DirectWriters;
import dev.switchback.stores.postgres.plan.Drafter;
import dev.switchback.stores.postgres.plan.FreshColumns;
import dev.switchback.stores.postgres.plan.LookAhead;
import dev.switchback.stores.postgres.plan.MovePlanner;
import dev.switchback.stores.postgres.plan.NewStoreCheck;
import dev.switchback.stores.postgres.plan.Orphans;
import dev.switchback.stores.postgres.plan.Preview;
import dev.switchback.stores.postgres.plan.Rehearsal;
import dev.switchback.stores.postgres.plan.ReplicationCheck;
import dev.switchback.stores.postgres.plan.Rereading;
import dev.switchback.stores.postgres.plan.ReshapeOutline;
import dev.switchback.stores.postgres.plan.ShardDoctor;
import dev.switchback.stores.postgres.plan.WalAdvice;
import dev.switchback.stores.postgres.shard.DatasetCheck;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.shard.MachineTurns;
import dev.switchback.stores.postgres.shard.MisfitList;
import dev.switchback.stores.postgres.shard.PostgresShard;
import dev.switchback.stores.postgres.shard.PostgresWatch;
import dev.switchback.stores.postgres.shard.Survivor;
import dev.switchback.stores.postgres.shard.WayBack;
import dev.switchback.stores.postgres.sql.Names;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The entry to PostgreSQL stores. It keeps the connections to each server for all the datasets on it. */
public final class PostgresDriver implements StoreDriver {
    private volatile PortClaims claims = _ -> PortBackends.NONE;
    private final Map<String, Server> servers = new ConcurrentHashMap<>();
    private final Map<List<Object>, ServerCalls> calls = new ConcurrentHashMap<>();
    private final ChangePollers pulses = new ChangePollers();

    @Override
    public Slicing inspect(Inspection.OfDataset request) {
        StoreSpec store = request.store();
        Server.requireSslMode(store);
        Inspector inspector = new Inspector(this::server);
        DatasetCheck.requireDistinctShards(inspector, store);
        DatasetCheck check = new DatasetCheck(request.dataset(), store);
        List<DatasetCheck.Shape> shapes = inspector.onEveryShard(store, check::check);
        for (int shard = 1; shard < shapes.size(); shard++) {
            if (!shapes.get(shard).equals(shapes.getFirst())) {
                throw ProblemException.refused(
                        "shards_differ",
                        "the tables on " + store.shardName(shard) + " are not the same as on " + store.shardName(0),
                        "give them the same columns and types");
            }
        }
        return shapes.getFirst().slicing();
    }

    @Override
    public PlanPreview rehearse(Inspection.OfPlan request) {
        if (request.plan().keepsOldDatabase() && !WholeDatabase.isHeldBy(request.layout())) {
            throw ProblemException.refused(
                    "not_supported", "old_database is for a dataset with group: all", "leave it out");
        }
        StoreSpec target = request.target();
        Inspector inspector = inspector(request.plan().dataset(), target);
        ReplicationCheck replication = new ReplicationCheck(inspector, request);
        Names names = Names.of(request.plan().dataset());
        List<Owners> owners = inspector.onEveryShard(request.store(), (session, _) -> {
            if (!Installed.exists(session, names)) {
                return new Owners(List.of());
            }
            DeferredDrops.requireDrops(session, names);
            List<String> tables = Installed.require(session, names).tables();
            SearchPath.requireSafe(session, tables);
            Owners ofShard = Owners.of(session, tables);
            ofShard.requireNoGain(session, tables);
            Orphans.requireNoneKeyless(session, request);
            return ofShard;
        });
        if (target != null) {
            Server.requireSslMode(target);
            inspector.onEveryShard(target, (session, shard) -> {
                SearchPath.requireSafe(session, List.of());
                owners.stream().distinct().forEach(each -> each.requireNoGain(session, List.of()));
                return shard;
            });
            FreshColumns.await(inspector, request.store(), names);
            replication.ofMove(target);
            PlanPreview preview = new MovePlanner(inspector, request, target).preview();
            return preview.withWarnings(new DirectWriters(inspector, request.store(), names)
                    .against(request.plan().directSqlOrDefault(), Objects.requireNonNull(preview.design())));
        }
        Plan plan = request.plan();
        if ((plan.record() == null || plan.tables().isEmpty())
                && !request.layout().isOnlyAlteredBy(plan)) {
            throw ProblemException.refused(
                    "no_round_trip",
                    "a plan within one store needs new tables and a record query",
                    "add to.create, to.tables and to.record; only a plan that keeps or replaces each table, with no rows, needs no record");
        }
        StoreSpec store = request.store();
        List<Long> estimates = inspector.onEveryShard(store, (session, shard) -> {
            Expansion.requireNewNames(session, request.layout(), plan);
            return Table.require(
                            session,
                            Installed.require(session, Names.of(plan.dataset()))
                                    .tables()
                                    .getFirst())
                    .rows();
        });
        List<Rehearsal.Outcome> rehearsals = inspector.onSomeShards(
                store,
                (session, shard) -> Rehearsal.run(session, request),
                outcome -> outcome.sample().records());
        replication.inOneStore(rehearsals.getFirst());
        ReshapeOutline outline = new ReshapeOutline(plan, rehearsals.getFirst());
        PlanPreview preview = new Preview(
                        plan,
                        rehearsals.stream().map(Rehearsal.Outcome::sample).toList(),
                        estimates.stream().mapToLong(Long::longValue).sum(),
                        store.shards().size())
                .build(
                        outline.steps(),
                        rehearsals.stream()
                                .flatMap(each ->
                                        Stream.concat(each.dependents().stream(), each.remarks().warnings().stream()))
                                .distinct()
                                .toList(),
                        outline.notes(),
                        null);
        return WalAdvice.addTo(preview, inspector, store);
    }

    @Override
    public PlanDraft.Found find(PlanDraft.Search search) {
        return new Inspector(this::server)
                .onShard(search.store(), 0, (session, _) -> DatasetFinder.find(session, search));
    }

    @Override
    public PlanDraft draft(PlanDraft.Question question) {
        Inspector inspector = inspector(question.dataset(), null);
        return inspector.onShard(
                question.store(),
                0,
                (session, _) -> new Drafter(
                                session, question, setting -> DefaultSettings.of(inspector, question.store(), setting))
                        .draft());
    }

    @Override
    public Misfits misfits(Misfits.OfPlan question) {
        return new LookAhead(
                        inspector(
                                question.plan().plan().dataset(),
                                question.plan().target()),
                        question)
                .run();
    }

    @Override
    public void shedLargeRepliesUnless(BooleanSupplier room) {
        ReplyLimit.shedUnless(room);
    }

    @Override
    public void slowStepsWhile(BooleanSupplier strained) {
        MachineTurns.slowStepsWhile(strained);
    }

    @Override
    public void endSessionsUnlessClaimed(PortClaims routers) {
        claims = routers;
    }

    @Override
    public Misfits misfits(Misfits.Noted question) {
        return MisfitList.noted(inspector(question.dataset(), null), question);
    }

    @Override
    public List<Finding> examine(StoreSpec store, int shard, List<String> tables, @Nullable Long freeDiskBytes) {
        return new ShardDoctor(store.shardName(shard), store.shards().get(shard)).examine(tables, freeDiskBytes);
    }

    @Override
    public Inspection.Amended inspect(Inspection.OfAmendment request) {
        Inspector inspector = inspector(request.plan().dataset(), null);
        ReplicationCheck.ofOurOwnTables(inspector, request.store());
        MoveOrders move = request.move();
        if (move != null) {
            ReplicationCheck.ofOurOwnTables(inspector, move.store());
        }
        return new Rereading(inspector, request).addTo(new Amender(inspector, request).inspect());
    }

    @Override
    public void requireFit(Inspection.OfReattach request) {
        EarlierMove.refuseToAttach(request.move().design());
        newStoreCheck(request).ofEveryShard();
        DirectSql terms = request.directSql();
        if (terms != null) {
            List<Blocker> writers = new DirectWriters(
                            inspector(request.dataset(), null), request.store(), Names.of(request.dataset()))
                    .against(terms, request.move().design());
            if (!writers.isEmpty()) {
                throw new ProblemException(Problem.refused(writers));
            }
        }
    }

    @Override
    public boolean mayConnectTo(StoreSpec store) {
        try {
            Server.requireSslMode(store);
            return true;
        } catch (ProblemException _) {
            return false;
        }
    }

    private NewStoreCheck newStoreCheck(Inspection.OfReattach request) {
        return new NewStoreCheck(inspector(request.dataset(), request.move().store()), request);
    }

    private NewStoreCheck newStoreCheck(DatasetOrders dataset) {
        return newStoreCheck(
                Inspection.OfReattach.of(dataset.name(), dataset.store(), Objects.requireNonNull(dataset.migration())));
    }

    @Override
    public Shard open(DatasetOrders dataset, int shard) {
        DatasetShard own = datasetShard(dataset, dataset.store(), shard, null);
        return new PostgresShard(
                own,
                () -> IntStream.range(0, dataset.store().shards().size())
                        .mapToObj(each -> datasetShard(dataset, dataset.store(), each, null))
                        .toList(),
                CommitMode.BY_ITSELF,
                orders -> giveLastWrites(orders, shard),
                new WayBack(own, orders -> Amender.ofOneShard(own, orders)));
    }

    private void giveLastWrites(DatasetOrders dataset, int shard) {
        Leftovers leftovers = dataset.leftovers();
        if (leftovers != null) {
            Survivor survivor = survivor(dataset, shard);
            survivor.missedEnd(leftovers)
                    .ifPresent(end -> new LastWrites(
                                    survivor.datasetShard(),
                                    IntStream.range(
                                                    0,
                                                    leftovers.store().shards().size())
                                            .mapToObj(each -> siteOfRemnant(dataset, leftovers, each))
                                            .toList())
                            .give(end));
        }
    }

    private Survivor survivor(DatasetOrders dataset, int shard) {
        return new Survivor(
                datasetShard(dataset, dataset.store(), shard, null),
                dataset.store().shardName(shard));
    }

    private DatasetShard siteOfRemnant(DatasetOrders dataset, Leftovers leftovers, int shard) {
        return datasetShard(
                dataset,
                leftovers.store(),
                shard,
                leftovers.contracted() ? null : new LayoutId(leftovers.move().value() + 1));
    }

    @Override
    public Feed openFeed(String dataset, Feeders feeders, int shard, String index) {
        DatasetShard datasetShard = new DatasetShard(
                server(dataset, feeders.store(), shard, null), Names.of(dataset), feeders.slicing(), shard);
        return new PostgresFeed(datasetShard, pulse(feeders.store(), shard), index);
    }

    @Override
    public boolean readsAsMirrored(DatasetOrders dataset, int newShard) {
        try (Session session = newServer(dataset, newShard).foreground()) {
            return UnfedAuthority.readsAsMirrored(session, Names.of(dataset.name()));
        }
    }

    @Override
    public Optional<Blocker> obstacleToFeeding(DatasetOrders dataset, int link, IndexPlan plan) {
        Link shards = dataset.slicing().link(link);
        return UnfedAuthority.obstacleToFeeding(
                server(dataset.name(), dataset.store(), shards.from(), null),
                newServer(dataset, shards.to()),
                Names.of(dataset.name()),
                plan);
    }

    private Server newServer(DatasetOrders dataset, int newShard) {
        StoreSpec store = Objects.requireNonNull(
                        Objects.requireNonNull(dataset.migration()).move())
                .store();
        return server(dataset.name(), store, newShard, null);
    }

    @Override
    public void forEachDocument(IndexInspection request, List<List<String>> keys, Consumer<Feed.Entry> each) {
        for (int shard = 0; shard < request.tables().shards().size(); shard++) {
            DatasetShard datasetShard = siteOf(request, shard);
            try (Session session = datasetShard.server().background()) {
                new FeedInstaller(datasetShard).forEachDocument(session, request.plan(), keys, each);
            }
        }
    }

    private DatasetShard siteOf(IndexInspection request, int shard) {
        return new DatasetShard(
                server(request.tables(), shard), Names.of(request.plan().dataset()), request.slicing(), shard);
    }

    @Override
    public Feed.Sample sampleDocuments(IndexInspection request) {
        StoreSpec store = request.tables();
        Inspector inspector = inspector(request.plan().dataset(), null);
        ReplicationCheck.ofOurOwnTables(inspector, store);
        FreshColumns.await(inspector, store, Names.of(request.plan().dataset()));
        List<Feed.Sample> samples = inspector.onSomeShards(
                store,
                (session, shard) -> new FeedInstaller(siteOf(request, shard)).sample(session, request.plan()),
                sample -> sample.entries().size());
        return new Feed.Sample(
                samples.stream().mapToLong(Feed.Sample::records).sum()
                        * store.shards().size()
                        / samples.size(),
                samples.getFirst().fields(),
                samples.stream().flatMap(sample -> sample.entries().stream()).toList(),
                samples.stream().mapToDouble(Feed.Sample::seconds).sum());
    }

    @Override
    public PostgresSide openSide(DatasetOrders dataset, int link, boolean old) {
        return side(dataset, link, old, CommitMode.BY_ITSELF);
    }

    @Override
    public PostgresSide openNewSide(DatasetOrders dataset, int link, Committer committer) {
        return side(
                dataset,
                link,
                false,
                new Sealing(
                        Names.of(dataset.name()),
                        link,
                        Move.of(dataset, link, false).ownLinks().size() > 1,
                        committer));
    }

    private PostgresSide side(DatasetOrders dataset, int link, boolean old, CommitMode ending) {
        DatasetShard datasetShard = siteOfSide(dataset, link, old);
        Link ends = dataset.slicing().link(link);
        Move move = Move.of(dataset, link, old);
        return new PostgresSide(
                datasetShard,
                move,
                link,
                ending,
                siteOfSide(dataset, link, !old),
                calls.computeIfAbsent(
                        List.of(datasetShard.server(), move.ownLinks()),
                        _ -> new ServerCalls(move.ownLinks().size())),
                new JointInstall(),
                later -> newStoreCheck(later).ofLink(ends.from(), ends.to()),
                later -> newStoreCheck(later).ofOrder(ends.from(), ends.to()));
    }

    private DatasetShard siteOfSide(DatasetOrders dataset, int link, boolean old) {
        Move move = Move.of(dataset, link, old);
        MoveOrders orders = Objects.requireNonNull(
                Objects.requireNonNull(dataset.migration()).move());
        Server server = old
                ? server(dataset.name(), dataset.store(), move.shard(), null)
                : server(
                        dataset.name(),
                        orders.store(),
                        move.shard(),
                        move.layout().id());
        Slicing own = old ? dataset.slicing().towards(null) : move.design().slicing();
        return new DatasetShard(server, Names.of(dataset.name()), own, move.shard());
    }

    @Override
    public List<Watch> watch(DatasetOrders dataset, int shard) {
        MigrationOrders migration = dataset.migration();
        if (migration == null || migration.move() == null) {
            return List.of(PostgresWatch.ofShard(
                    datasetShard(dataset, dataset.store(), shard, null), pulse(dataset.store(), shard), migration));
        }
        return List.of(
                watchSide(openSide(dataset, shard, true), dataset.store()),
                watchSide(openSide(dataset, shard, false), migration.move().store()));
    }

    private Watch watchSide(PostgresSide side, StoreSpec store) {
        return PostgresWatch.ofLink(
                side.datasetShard(), pulse(store, side.datasetShard().index()), side.calls().subjects);
    }

    private ChangePoller pulse(StoreSpec store, int shard) {
        return pulses.of(server(store, shard));
    }

    @Override
    public boolean awaitsStandbys(StoreSpec store, int shard, String run) {
        Server server = server(store, shard);
        try {
            server.standbys().confirmedReads().await(server, ConfirmedReads.Seen.anything(run), Duration.ofSeconds(5));
            return true;
        } catch (StoreException _) {
            return false;
        }
    }

    @Override
    public MoveLeftovers openRemnant(DatasetOrders dataset, int shard) {
        Leftovers leftovers = Objects.requireNonNull(dataset.leftovers());
        MoveLeftovers moveLeftovers = new PostgresLeftovers(
                siteOfRemnant(dataset, leftovers, shard),
                moving -> moving.isOld() == leftovers.contracted()
                        && moving.layout().value() <= leftovers.move().value(),
                false);
        return new SpareLeftovers(
                moveLeftovers,
                leftovers,
                IntStream.range(0, dataset.store().shards().size())
                        .mapToObj(index -> survivor(dataset, index))
                        .toList());
    }

    private DatasetShard datasetShard(DatasetOrders dataset, StoreSpec store, int shard, @Nullable LayoutId replacing) {
        return new DatasetShard(
                server(dataset.name(), store, shard, replacing), Names.of(dataset.name()), dataset.slicing(), shard);
    }

    /** A store that the dataset has yet to move to is not asked which of its shards it is. */
    private Inspector inspector(String dataset, @Nullable StoreSpec target) {
        return new Inspector(
                (store, shard) -> store.equals(target) ? server(store, shard) : server(dataset, store, shard, null));
    }

    private Server server(String dataset, StoreSpec store, int shard, @Nullable LayoutId replacing) {
        return server(store, shard)
                .at(new Place(
                        Names.of(dataset), store, shard, replacing == null ? null : new Moving.Before(replacing)));
    }

    private Server server(StoreSpec store, int shard) {
        return servers.computeIfAbsent(
                store.shards().get(shard), url -> new Server(url, backends -> claims.unclaimed(backends)));
    }

    @Override
    public void close() {
        pulses.close();
        servers.values().forEach(Server::close);
    }
}
