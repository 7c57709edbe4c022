package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.twin.Dice;
import dev.switchback.lab.twin.Schemas;
import dev.switchback.lab.twin.Transactions;
import dev.switchback.lab.twin.Twins;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A seed's schema and transactions go through every phase of a migration, and to a plain database that must not be told from it. */
class TwinIT extends PortScenario {
    private static final int TRANSACTIONS_A_PHASE = Integer.getInteger("twin.transactions", 60);
    private static final List<String> OF_RECORDS = List.of("owner", "item");
    private static final List<String> ALL = List.of("owner", "item", "claim", "remark", "ticket", "audit");

    private enum Kind {
        GROUP,
        /** It has no sequence, since those jump at its cutover. */
        DATASET,
        SWAP
    }

    private final Map<Side, Connection> stores = new EnumMap<>(Side.class);
    private Kind kind;
    private Dice dice;
    private Transactions transactions;
    private Twins twins;
    private Connection plainRows;
    private String replaced;
    private boolean hasTwoLayouts;
    private boolean isCutOver;

    static LongStream seeds() {
        long first = Long.getLong("twin.seed", 0);
        return LongStream.range(first, first + Long.getLong("twin.seeds", Kind.values().length));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void anApplicationCannotTellAMigrationFromAPlainDatabase(long seed) throws SQLException {
        kind = Kind.values()[Math.floorMod(seed, Kind.values().length)];
        dice = new Dice(seed);
        transactions = kind == Kind.DATASET ? Transactions.onRecords(dice) : Transactions.onWhole(dice);
        replaced = dice.choose("«owner¦ticket»");
        String alter = dice.choose("ALTER TABLE " + replaced + " ALTER score TYPE «bigint¦numeric»");
        String schema = kind == Kind.DATASET ? Schemas.ofRecords(dice) : Schemas.whole(dice);
        DirectShards plain = createPlainDatabase();
        plain.execute(schema);
        store(Side.OLD).execute(schema);
        operator.run("adopt", cluster.file("dataset.yaml", dataset()), "--wait");
        connect(plain, "-- seed " + seed + ", " + kind + (kind == Kind.SWAP ? ": " + alter : "") + "\n" + schema);

        work();
        twins.note("start");
        operator.run("start", cluster.file("plan.yaml", plan(alter)), "--wait");
        hasTwoLayouts = true;
        work();
        for (String handoff : List.of("cutover", "rollback", "cutover")) {
            handOverInATransaction(handoff);
            work();
        }
        boolean isKept = dice.below(4) > 0;
        twins.note(isKept ? "contract" : "rollback --all");
        if (isKept) {
            finish();
        } else {
            run("rollback", "--all");
            isCutOver = false;
        }
        hasTwoLayouts = false;
        work();

        twins.expectMostSucceeded();
        operator.run("release", DATASET);
        if (isKept && kind == Kind.SWAP) {
            plain.execute(alter);
        }
        assertThat(schemaOf(store(serving())))
                .as(() -> twins.told("the schema"))
                .isEqualTo(schemaOf(plain));
        dropPlainDatabase();
    }

    private String dataset() {
        return "{dataset: %s, store: main, %s}"
                .formatted(
                        DATASET,
                        switch (kind) {
                            case GROUP -> "group: all";
                            case DATASET -> "tables: {owner: {record_key: [id]}, item: {record_key: [owner_id]}}";
                            case SWAP -> "tables: {" + replaced + ": {record_key: [id]}}";
                        });
    }

    private String plan(String alter) {
        return kind != Kind.SWAP
                ? MoveScenario.byDefaults(migration, DATASET)
                : operator.run("plan", "--dataset", DATASET, "--alter", alter)
                        .output()
                        .replaceFirst("migration: .*", "migration: " + migration)
                        .replaceFirst("reversible_for: .*", "reversible_for: 0");
    }

    private void connect(DirectShards plain, String schema) throws SQLException {
        String options = dice.choose("?«preferQueryMode=simple¦prepareThreshold=0¦prepareThreshold=1»");
        twins = new Twins(
                closedAtTheEnd(port().connect(0, options)), closedAtTheEnd(plain.connect(0, options)), schema);
        twins.note(options);
        plainRows = closedAtTheEnd(plain.connect(0));
        for (Side side : Side.values()) {
            stores.put(side, closedAtTheEnd(store(side).connect(0)));
        }
    }

    private void work() {
        int migratesAt = dice.below(2 * TRANSACTIONS_A_PHASE);
        for (int done = 0; done < TRANSACTIONS_A_PHASE; done++) {
            if (done == migratesAt && hasTwoLayouts) {
                send(transactions.migration());
                twins.note("amend");
                run("amend");
            }
            send(transactions.next());
            expectSameRows();
        }
    }

    private void send(List<String> transaction) {
        twins.run(transaction, refusalsOf(transaction, false));
    }

    private void handOverInATransaction(String handoff) {
        run("verify");
        List<String> block = transactions.block();
        int before = 1 + dice.below(block.size() - 1);
        twins.run(block.subList(0, before), refusalsOf(block, false));
        twins.note(handoff);
        run(handoff, "--no-wait");
        twins.run(block.subList(before, block.size()), refusalsOf(block, true));
        awaitStatus("the " + handoff + " has ended", status -> !status.busy());
        isCutOver = !isCutOver;
        expectSameRows();
    }

    /** The first four of "Where a migration differs from a plain database", in docs/sql-port.md. The other two are never drawn. */
    private BiPredicate<String, String> refusalsOf(List<String> transaction, boolean spansAHandoff) {
        boolean hasOneSnapshot = transaction.getFirst().contains("ISOLATION");
        return (statement, error) -> {
            boolean truncates = error.startsWith("0A000") && statement.startsWith("TRUNCATE");
            boolean defines = error.startsWith("0A000") && statement.matches("(ALTER|CREATE) .*");
            // Only the trigger on a write to the replaced table reads the fence.
            boolean missesTheFence = error.startsWith("40001") && error.contains("fences WHERE slice");
            return hasTwoLayouts
                    && switch (kind) {
                        case GROUP -> (defines && isCutOver) || (truncates && hasOneSnapshot);
                        case DATASET -> defines && isCutOver;
                        case SWAP ->
                            (truncates && statement.contains(replaced))
                                    || (missesTheFence && hasOneSnapshot && spansAHandoff);
                    };
        };
    }

    private Side serving() {
        return isCutOver && kind != Kind.SWAP ? Side.NEW : Side.OLD;
    }

    private void expectSameRows() {
        String all = rowsOf("public", kind == Kind.DATASET ? OF_RECORDS : ALL);
        expectSameRows("the layout that serves", serving(), all, all);
        if (hasTwoLayouts && kind == Kind.SWAP) {
            List<String> table = List.of(replaced);
            expectSameRows(
                    "the table that waits",
                    Side.OLD,
                    rowsOf("switchbacknew_" + DATASET, table),
                    rowsOf("public", table));
        } else if (hasTwoLayouts) {
            expectSameRows("the other store", serving().opposite(), all, all);
        }
    }

    private void expectSameRows(String layout, Side side, String query, String ofPlain) {
        twins.expectSameRows(layout, new Twins.Rows(stores.get(side), query), new Twins.Rows(plainRows, ofPlain));
    }

    private static String rowsOf(String schema, List<String> tables) {
        return tables.stream()
                .map(table -> "SELECT '%2$s', t::text FROM %1$s.%2$s t".formatted(schema, table))
                .collect(Collectors.joining(" UNION ALL "));
    }

    private List<String> schemaOf(DirectShards database) {
        String dump = Cluster.output(List.of(
                cluster.programs() + "/pg_dump",
                "--schema-only",
                database.urls().getFirst()));
        return dump.lines()
                .filter(line -> !line.isBlank() && !line.matches("(--|\\\\(un)?restrict ).*"))
                .toList();
    }

    private DirectShards createPlainDatabase() {
        String owner = textsIn(Side.OLD, "SELECT current_user").getFirst();
        for (Side side : Side.values()) {
            cluster.asSuperuser(side.store).execute("CREATE ROLE " + Schemas.CLERK + " ROLE " + owner);
        }
        cluster.asSuperuser(Side.OLD.store).execute("CREATE DATABASE plain OWNER " + owner);
        DirectShards plain =
                new DirectShards(List.of(store(Side.OLD).urls().getFirst().replaceFirst("/[^/]*$", "/plain")));
        // As in a cluster that has been emptied.
        plain.execute("DROP SCHEMA public; CREATE SCHEMA public");
        Stream.of(plain, store(Side.OLD), store(Side.NEW))
                .forEach(database -> database.execute("GRANT USAGE ON SCHEMA public TO " + Schemas.CLERK));
        return plain;
    }

    private void dropPlainDatabase() {
        cluster.asSuperuser(Side.OLD.store).execute("DROP DATABASE plain WITH (FORCE)");
        for (Side side : Side.values()) {
            store(side).execute("DROP OWNED BY " + Schemas.CLERK);
            cluster.asSuperuser(side.store).execute("DROP ROLE " + Schemas.CLERK);
        }
    }
}
