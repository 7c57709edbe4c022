package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.AgreedTables;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.catalog.TradedNames;
import dev.switchback.stores.postgres.codegen.CodeSwap;
import dev.switchback.stores.postgres.codegen.SpentCode;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.capture.AttachedPartitions;
import dev.switchback.stores.postgres.codegen.drift.Facts;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Handover;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.Replacement;
import dev.switchback.stores.postgres.model.Staging;
import dev.switchback.stores.postgres.shard.DatasetShard.LockMode;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Has the names follow the fences: the new tables have them while every slice of the shard is cut over, and the old ones
 * otherwise. The functions are made again with the layouts in each other's roles, so the table that the application writes is
 * always mirrored in the same way. All that takes time comes before the lock.
 */
record NameSwap(DatasetShard datasetShard, DatasetOrders orders, LockAttempt attempt) {
    /** Making the functions is most of a turn, so a turn tries several orders of its locks while its waits are short. */
    private static final int MOST_TRIES = 8;

    private static final Duration WAITS_OF_A_TURN = Duration.ofMillis(200);

    /** After so many, a rollback keeps its place in the queue. Writers whose transactions overlap leave no gap. */
    private static final int POLITE_TURNS = 3;

    private record Standing(boolean verified, boolean settled) {}

    /** Where the names are, if they should be elsewhere. */
    static Optional<Blocker> due(Installed installed, List<Route> routes) {
        Expansion expansion = installed.expansion();
        if (expansion == null
                || expansion.handover() == null
                || expansion.swapped()
                        == routes.stream().allMatch(route -> route.authority().equals(expansion.layout()))) {
            return Optional.empty();
        }
        return Optional.of(Blocker.of(
                Blocker.RENAMING,
                "SQL still uses the " + (expansion.swapped() ? "new " : "old ")
                        + Sql.list(expansion.replacements(), Replacement::table),
                "wait for the tables to swap their names"));
    }

    static LockAttempt onTheWayBack(LockAttempt attempt) {
        return attempt.number() >= POLITE_TURNS ? attempt.insisting() : attempt;
    }

    boolean isDue(Installed installed) {
        try (Session session = datasetShard.server().brief()) {
            return due(installed, session.records(template().render("shard/shard#routes"), Route.class))
                    .isPresent();
        }
    }

    /** Gives the names to the tables that wait. */
    void run(Installed installed) {
        Expansion expansion = Objects.requireNonNull(installed.expansion());
        OlderSnapshots older = OlderSnapshots.outwait(datasetShard, installed);
        new SwappedRights(installed.tables()).requireNoOpenChange(datasetShard);
        EarlierNames earlier = new EarlierNames(datasetShard, installed, attempt);
        boolean renamed = expansion.swapped() && earlier.differ();
        List<String> known =
                renamed ? earlier.presentTables() : TableSwap.toLock(datasetShard, installed.tables(), expansion);
        datasetShard.stepFrom(installed, known, LockMode.EVERYONE, session -> {
            if (due(installed, session.records(template().render("shard/shard#routes"), Route.class))
                    .isPresent()) {
                new UnvalidatedKeys(datasetShard).interrupt(session);
                String renames = renamed ? earlier.giveToAll(session) : "";
                List<String> locked = renamed
                        ? TableSwap.toLock(session, datasetShard.names(), installed.tables(), expansion)
                        : known;
                swap(session, installed, expansion, older, locked, renames);
            }
        });
    }

    private void swap(
            Session session,
            Installed installed,
            Expansion expansion,
            OlderSnapshots older,
            List<String> locked,
            String renames) {
        Names names = datasetShard.names();
        CodeVersion stamp = CodeVersion.read(session, names);
        datasetShard.keepFromAltering(session, locked, attempt);
        requireFit(session, expansion, stamp);
        TableSwapCheck.of(session, names, expansion.replacements(), expansion).require();

        CodeSwap code = new CodeSwap(names);
        Blueprint blueprint = blueprintAfterwards(session, installed, expansion);
        code.prepare(session, blueprint);
        Facts.inherit(session, names);
        // Planned now, so that the application does not wait for that.
        session.execute(stamp.statements(names)
                + OlderSnapshots.noteSwap(names)
                + template().fill("SELECT count(*) FROM ${code}.facts()"));
        boolean sameRecords = FeedSources.showAlike(session, expansion.replacements());
        String tellIndexes = FeedSources.atSwap(
                session, datasetShard, installed, expansion, migration().plan());

        SqlTemplate template = ofSwap(session, expansion, blueprint).with("amendment", stamp.amendment());
        TableSwapCheck marked = TableSwapCheck.of(session, names, expansion.replacements(), expansion);
        marked.require();
        TableSwap swap = marked.tableSwap();
        String holdRights = swap.rights().holdAsTheyAre(session);
        SwapScript.Written script = SwapScript.of(swap, names);
        SpentCode spent = new SpentCode(names);
        String statements = Sql.script(List.of(
                swap.lockViews(),
                template.render("shard/swap#require_unchanged"),
                older.requireStillNone(names.oldCode()),
                holdRights,
                script.statements(),
                template.render("shard/swap#trade_marks"),
                sameRecords ? template.render("shard/swap#same_records") : "",
                code.activate(blueprint),
                swap.expansionAfter(script.handover()).store(names),
                script.handover().swapped()
                        ? template.with("digests", swap.digests()).render("shard/swap#note_digests")
                        : "",
                tellIndexes,
                template.render("shard/swap#settle"),
                code.seal(),
                script.lastWrites(),
                spent.setAside(session),
                renames));
        commit(session, swap, locked, statements, (expansion.swapped() ? onTheWayBack(attempt) : attempt).patience());
        spent.empty(session);
    }

    private void commit(Session session, TableSwap swap, List<String> locked, String statements, Duration patience) {
        int tries = Math.clamp(WAITS_OF_A_TURN.dividedBy(patience), 1, MOST_TRIES);
        session.execute("SAVEPOINT locking");
        for (int tried = 0; ; tried++) {
            LockAttempt next = new LockAttempt(attempt.number() + tried, patience);
            try {
                datasetShard.commitSwap(
                        session, swap.firstLocks(datasetShard, next), locked, LockMode.EVERYONE, next, statements);
                return;
            } catch (StoreException e) {
                if (e.kind() != StoreException.Kind.CONTENDED || tried + 1 == tries) {
                    throw e;
                }
                // The pause lets those through who have queued behind this try.
                session.execute("ROLLBACK TO locking; SELECT pg_sleep(0.05)");
            }
        }
    }

    private void requireFit(Session session, Expansion expansion, CodeVersion stamp) {
        MigrationOrders migration = migration();
        if (!expansion.swapped()) {
            stamp.requireNotAheadOf(migration.amendment());
        }
        // Fresh functions have yet to list the objects that the mark is taken over.
        Facts.note(session, datasetShard.names());
        Standing standing = session.records(template().render("shard/swap#note_standing"), Standing.class)
                .getFirst();
        Uncarried uncarried = new Uncarried(session, datasetShard.names());
        if (expansion.swapped()
                && (uncarried.rows() != Uncarried.Rows.NONE
                        || !uncarried.definitions().isEmpty())) {
            throw new StoreException(
                    StoreException.Kind.CONTENDED, "contended", "the new tables have just been altered again", null);
        }
        if (migration.stage() == MigrationOrders.Stage.DISCARDING) {
            return;
        }
        if (stamp.hasYetToFinish(migration.amendment()) || AttachedPartitions.areDue(session, datasetShard.names())) {
            throw StoreException.notReady("the waiting tables have yet to get an amendment, or a partition's rows");
        }
        if (!expansion.swapped() && !standing.settled()) {
            throw ProblemException.refused("schema_changed", "a migrating table has been altered", "run amend");
        }
        if (!expansion.swapped() && !standing.verified()) {
            throw ProblemException.refused("verdict_void", "the verdict no longer stands", "run verify");
        }
    }

    /** From the tables as they will be called, and with the identities and foreign keys that they will have. */
    private Blueprint blueprintAfterwards(Session session, Installed installed, Expansion expansion) {
        TableSwap swap = TableSwap.read(session, datasetShard.names(), expansion.replacements(), expansion);
        TradedNames traded = Staging.traded(expansion.replacements());
        Keys.useOwnOperators(session, datasetShard.names(), installed.tables());
        Map<String, Table> present = Table.findAll(session, installed.tables()).stream()
                .collect(Collectors.toMap(Table::name, table -> table));
        List<Table.ForeignKey> keys = present.values().stream()
                .flatMap(table -> table.foreignKeys().stream())
                .map(key -> swap.moves(key) ? key : traded.of(key))
                .distinct()
                .toList();
        List<Table> future = present.values().stream()
                .map(table -> table.inPlaceOf(Objects.requireNonNull(present.get(traded.of(table.name()))), keys))
                .toList();
        new AgreedTables(future, List.of(), Map.of(), traded).set(session);

        Handover handover = new Handover(!expansion.swapped(), List.of(), Map.of(), Map.of());
        return datasetShard.blueprint(
                session, installed, orders.layout(), migration().layout(), swap.expansionAfter(handover), true);
    }

    private SqlTemplate ofSwap(Session session, Expansion expansion, Blueprint blueprint) {
        List<Replacement> replacements = expansion.replacements();
        String mark =
                TableSwap.over(Staging.traded(replacements).names().keySet()).render("shard/swap#mark");
        return template()
                .with("mark", mark)
                .with(
                        "marked",
                        Sql.literal(session.plainQuery(mark, row -> row.getString(1))
                                .getFirst()))
                .with(
                        "named",
                        Sql.textArray(
                                replacements.stream().map(Replacement::table).toList()))
                .with(
                        "waiting",
                        Sql.textArray(
                                replacements.stream().map(Replacement::staged).toList()))
                .with("tables", Sql.textArray(blueprint.tableNames()))
                .with("digest", template().render("codegen/drift/facts#digest"));
    }

    private MigrationOrders migration() {
        return Objects.requireNonNull(orders.migration());
    }

    private SqlTemplate template() {
        Names names = datasetShard.names();
        return names.template().with("stagingName", Sql.literal(Sql.identifier(names.staging())));
    }
}
