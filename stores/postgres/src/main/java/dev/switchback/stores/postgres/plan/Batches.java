package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.postgres.catalog.Inspector;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.ScratchTables;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The real records of one shard of a new layout, for a {@link LookAhead}. */
sealed interface Batches {
    int SIZE = 1000;

    /** The statements put the records in the place of the last ones, in the tables that stand in for the old layout. */
    record Batch(int size, String statements) {}

    /** Some records, or their keys, as the text of an array. With no {@code last} key the shard has no more. */
    record Passed(@Nullable String last, int size, String items) {
        static Passed read(Session session, SqlTemplate template, String section, @Nullable String after, int size) {
            String query = template.with("after", after == null ? "NULL" : literal(after))
                    .with("size", size)
                    .render(section);
            return session.plainQuery(query, row -> new Passed(row.getString(1), row.getInt(2), row.getString(3)))
                    .getFirst();
        }
    }

    Optional<Batch> next();

    /** The table with all the rows that this key may point at, since a stand-in holds only the last batch. */
    default String parentOf(Table.ForeignKey key) {
        return key.parent();
    }

    /** With no dollar sign, because a key may hold the quote that a {@link SqlTemplate} refuses. */
    private static String literal(String keys) {
        return "E'" + keys.replace("\\", "\\\\").replace("'", "''").replace("$", "\\x24") + "'";
    }

    /** Within one store: from the real tables to their {@link ScratchTables}, beginning after the rehearsal's sample. */
    final class Shadowed implements Batches {
        private final Session session;
        private final SqlTemplate real;
        private final Rehearsal.Outcome rehearsed;
        private @Nullable String last;

        Shadowed(Session session, Names real, Rehearsal.Outcome rehearsed) {
            this.session = session;
            this.real = real.template();
            this.rehearsed = rehearsed;
            this.last = Passed.read(
                            session,
                            this.real,
                            "shard/misfits#next_keys",
                            null,
                            rehearsed.sample().records())
                    .last();
        }

        @Override
        public Optional<Batch> next() {
            Passed passed = Passed.read(session, real, "shard/misfits#next_keys", last, SIZE);
            if (passed.last() == null) {
                return Optional.empty();
            }
            last = passed.last();
            List<MappedTable> tables = rehearsed.real().tables();
            return Optional.of(new Batch(
                    passed.size(),
                    "TRUNCATE " + Sql.list(tables, this::shadowOf) + ";\n"
                            + Sql.lines(tables, table -> fill(table, passed.items()))));
        }

        @Override
        public String parentOf(Table.ForeignKey key) {
            int place = rehearsed.blueprint().old().tableNames().indexOf(key.parent());
            if (place < 0) {
                return key.parent();
            }
            // The columns that the plan adds are not there yet, and will be empty.
            Table parent = Table.require(session, rehearsed.real().tableNames().get(place));
            return key.parentColumns().stream()
                            .allMatch(column -> parent.exactColumn(column).isPresent())
                    ? parent.name()
                    : key.parent();
        }

        private String fill(MappedTable table, String keys) {
            List<String> columns = Table.names(table.table().writable());
            return real.with("shadow", shadowOf(table))
                    .with("table", table.name())
                    .with("columns", Sql.columns("", columns))
                    .with("columnsOfT", Sql.columns("t.", columns))
                    .with("keys", literal(keys))
                    .with("matches", rehearsed.blueprint().keys().matches("t.", table.key()))
                    .render("shard/misfits#fill_shadow");
        }

        private String shadowOf(MappedTable table) {
            return ScratchTables.nameOf(table.table(), rehearsed.scratchSchema());
        }
    }

    /** In a move: from each old shard in turn, the records that will go to one new shard. */
    final class Fetched implements Batches {
        private final Inspector inspector;
        private final StoreSpec old;
        private final Names real;
        private final SqlTemplate template;
        private final int newShard;
        private final SampledRecords standIn;
        private int shardsDone;
        private @Nullable String last;

        Fetched(Inspector inspector, StoreSpec old, Names real, Slicing next, int newShard, SampledRecords standIn) {
            this.inspector = inspector;
            this.old = old;
            this.real = real;
            this.template = real.template()
                    .with("records", standIn.read(real))
                    .with(
                            "goesThere",
                            next.shards() == 1
                                    ? "true"
                                    : Keys.shardOf(next, "k.k" + (next.column() + 1)) + " = " + newShard);
            this.newShard = newShard;
            this.standIn = standIn;
        }

        @Override
        public Optional<Batch> next() {
            for (; shardsDone < old.shards().size(); shardsDone++) {
                // The new shards begin at different old ones, to spread the load.
                Passed passed = inspector.onShard(
                        old, (newShard + shardsDone) % old.shards().size(), (session, _) -> fetch(session));
                last = passed.last();
                if (last != null) {
                    return Optional.of(new Batch(passed.size(), standIn.empty() + standIn.add(passed.items())));
                }
            }
            return Optional.empty();
        }

        private Passed fetch(Session session) {
            session.beginSnapshot("READ ONLY", Installed.require(session, real).tables())
                    .execute(SampledRecords.pinFormats());
            Keys.useOwnOperators(session, real, List.of());
            return Passed.read(
                    session,
                    template.with("fitting", SampledRecords.fitting(session, real)),
                    "shard/misfits#next_records",
                    last,
                    SIZE);
        }
    }
}
