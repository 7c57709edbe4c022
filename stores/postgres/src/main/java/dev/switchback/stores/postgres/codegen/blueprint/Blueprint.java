package dev.switchback.stores.postgres.codegen.blueprint;

import dev.switchback.protocol.spec.Layout;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.catalog.Field;
import dev.switchback.stores.postgres.catalog.Group;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.catalog.LayoutResolver;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.RowKey;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.catalog.UnreadTables;
import dev.switchback.stores.postgres.jdbc.Errors;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.model.Staging;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that a shard's functions and triggers are generated from. {@link Generator} generates them.
 *
 * @param old the only layout, or the old one of two; it defines the record. While the names are {@link #swapped}, "old" and
 *     "new" mean each other, here and in all the functions.
 * @param move present if its other layout is in another store
 */
public record Blueprint(
        Keys keys,
        long generation,
        Mapping old,
        List<Field> fields,
        @Nullable Migration migration,
        @Nullable Move move) {
    /**
     * Pinned on every entry point. Text forms must not depend on the caller's settings, and a plan that was cached
     * while a table was empty must stay good once it is not.
     */
    public static final String PINNED = "SET search_path FROM CURRENT SET timezone = 'UTC' SET datestyle = 'ISO, YMD'"
            + " SET intervalstyle = 'postgres' SET extra_float_digits = 1 SET bytea_output = 'hex' SET work_mem = '32MB'"
            + " SET enable_seqscan = off SET enable_bitmapscan = off SET jit = off SET max_parallel_workers_per_gather = 0"
            + " SET plan_cache_mode = force_generic_plan SET standard_conforming_strings = on SET array_nulls = on"
            + " SET transform_null_equals = off SET quote_all_identifiers = off SET xmloption = content";

    private static final Pattern READS_LOCALE = Pattern.compile(
            "(?i)\\b(?:to_char|to_number|to_date|to_timestamp|money|\\w*to_ts(?:vector|query)|ts_\\w+)\\b|@@");

    /** Each setting costs every call, so those of the locale are pinned only for a mapping that could read them. */
    public static String pinnedFor(String mapping) {
        return !READS_LOCALE.matcher(mapping).find()
                ? PINNED
                : PINNED
                        + " SET lc_monetary FROM CURRENT SET lc_numeric FROM CURRENT SET lc_time FROM CURRENT SET default_text_search_config FROM CURRENT";
    }

    /**
     * The second layout.
     *
     * @param attached once its foreign keys and its own triggers are on
     * @param mapsNothing neither layout has SQL of a plan's, and both have the same tables but for their definitions
     * @param unreadFields those of the {@link UnreadTables}
     */
    public record Migration(
            Mapping next, Expansion expansion, boolean attached, boolean mapsNothing, List<String> unreadFields) {}

    public static Blueprint single(
            Session session,
            Keys keys,
            long generation,
            Layout layout,
            List<Field> remembered,
            List<DropTarget> doomed) {
        Mapping only = new LayoutResolver(session, keys.names(), keys.slicing().keyColumns(), doomed, List.of())
                .resolve(layout, null);
        return new Blueprint(keys, generation, only, Field.of(only, remembered), null, null);
    }

    /** A move's new layout, alone in its database, whose record has the fields and types of the old store's. */
    public static Blueprint transplanted(
            Session session, Keys keys, long generation, Layout layout, MoveSchema transplant) {
        if (layout.holdsAGroup()) {
            Mapping group = new Group(layout).resolve(session, keys.names(), transplant.wholeRows());
            return new Blueprint(keys, generation, group, transplant.fields(), null, null);
        }
        Mapping own = LayoutResolver.plain(session, keys.names(), keys.slicing().keyColumns())
                .resolve(layout, transplant.record());
        Mapping only = own.giving(transplant.record(), own.wholeFields());
        return new Blueprint(keys, generation, only, Field.of(only, transplant.fields()), null, null);
    }

    /** For the next generation of a moving server's functions. */
    public static Blueprint ofMove(Session session, Move move, Keys keys, Installed installed, Layout old) {
        long generation = installed.generation() + 1;
        return (move.isOld() && !old.holdsAGroup()
                        ? single(session, keys, generation, old, installed.fields(), List.of())
                        : transplanted(
                                session, keys, generation, move.isOld() ? old : move.layout(), move.transplant()))
                .in(move);
    }

    public Blueprint beside(Session session, Layout layout, Expansion expansion, boolean attached) {
        Mapping next = new LayoutResolver(
                        session, keys.names(), keys.slicing().keyColumns(), expansion.doomed(), expansion.heldBack())
                .resolve(Staging.staged(session, expansion.replacements(), layout, old), old.fields());
        if (Objects.equals(layout.record(), old.layout().record())) {
            // Staging has spelled out the old layout's arrays for the tables that replace its own.
            next = next.giving(next.fields(), old.wholeFields());
        }
        boolean mapsNothing = old.adopted()
                && layout.record() == null
                && layout.tables().equals(old.layout().tables())
                && layout.tables().stream().allMatch(table -> table.rows() == null);
        List<String> unread = new UnreadTables(old, next).fields(session);
        return new Blueprint(
                keys, generation, old, fields, new Migration(next, expansion, attached, mapsNothing, unread), null);
    }

    public Blueprint in(Move part) {
        return new Blueprint(keys, generation, old, fields, null, part);
    }

    /** Whether the migration's new tables have the names, and so the role of the old ones. */
    public boolean swapped() {
        return migration != null && migration.expansion().swapped();
    }

    /** Whether it replaces a table of the other layout, or is replaced by one. */
    public boolean sharesItsName(MappedTable table) {
        return migration != null
                && migration.expansion().replacements().stream()
                        .anyMatch(each -> List.of(each.table(), each.staged()).contains(table.name()));
    }

    public boolean isOfAGroup() {
        return old.layout().holdsAGroup();
    }

    /** Where a record is one row of one table as it stands, the rows cannot differ from the records. */
    public boolean rowsAreRecords() {
        return isOfAGroup() || (old.adopted() && tables().size() == 1);
    }

    /** The other layout, in this database or another. */
    @Nullable
    public Layout next() {
        return migration != null ? migration.next().layout() : move != null ? move.layout() : null;
    }

    public List<MappedTable> tables() {
        return Stream.concat(old.tables().stream(), newTables().stream()).toList();
    }

    /** The old root first. */
    public List<String> tableNames() {
        return Stream.concat(old.tableNames().stream(), newTables().stream().map(MappedTable::name))
                .toList();
    }

    /** Tells this table's generated types and functions from the others'. */
    public int numberOf(MappedTable table) {
        if (table.name().equals(old.root().name())) {
            return 0;
        }
        int number = 1;
        for (MappedTable each : old.tables()) {
            if (each.name().equals(table.name())) {
                return number;
            }
            number += each.name().equals(old.root().name()) ? 0 : 1;
        }
        return number + newTables().stream().map(MappedTable::name).toList().indexOf(table.name());
    }

    /** A list: the parts of the key of the table's row {@code t}. */
    public String partsOfKey(MappedTable table) {
        return isOfAGroup()
                ? Sql.literal(table.name()) + "::text, " + new RowKey(keys.names(), table).value()
                : Sql.columns("t.", table.key());
    }

    /** The tables that only the new layout has. */
    public List<MappedTable> newTables() {
        return migration == null
                ? List.of()
                : migration.next().tables().stream()
                        .filter(table -> !old.has(table.name()))
                        .toList();
    }

    /** The old tables with something that the new layout does not share. */
    public List<MappedTable> oldOnlyTables() {
        return old.tables().stream()
                .filter(table -> !oldOnlyColumns(table).isEmpty())
                .toList();
    }

    public List<MappedTable> droppedTables() {
        return old.tables().stream().filter(this::isDropped).toList();
    }

    public List<Column> oldOnlyColumns(MappedTable table) {
        List<DropTarget> doomed =
                migration == null ? List.of() : migration.expansion().doomed();
        return table.stored().stream()
                .filter(column -> isDropped(table) || doomed.contains(new DropTarget(table.name(), column.name())))
                .toList();
    }

    public boolean isDropped(MappedTable table) {
        return migration != null && !migration.next().has(table.name());
    }

    public PinnedViews pins() {
        return new PinnedViews(this);
    }

    public SqlTemplate template() {
        SqlTemplate ordinary = aroundStoring(OwnZone.switching(Errors.addTo(withRoot(keys.template()))))
                .with("fences", keys.names().state() + ".fences")
                .with("hearWarnings", new SqlTemplate().render("jdbc/session#hear_warnings"))
                .with("floor", 0)
                .with(
                        "pinned",
                        pinnedFor(LayoutText.sqlOf(old.layout())
                                + Optional.ofNullable(next())
                                        .map(LayoutText::sqlOf)
                                        .orElse("")))
                .with("generation", generation)
                // An extension reports a bad value as an internal error. If the server's own is taken for one, a split
                // has
                // a misfit until it is tried again, whereas a move could send a record without its contents.
                .with("dataErrors", Errors.DATA_ERRORS + (migration == null ? "" : " OR internal_error"))
                .with("newTables", MappedTable.asOids(newTables()))
                .with("oldName", Sql.literal(old.layout().name()))
                .with(
                        "newName",
                        Sql.literal(
                                migration == null
                                        ? ""
                                        : migration.next().layout().name()))
                .with("swapped", swapped())
                .with(
                        "newLayout",
                        migration == null ? 0 : migration.next().layout().id().value())
                .with(
                        "mirror",
                        migration == null ? 0 : migration.expansion().layout().value());
        SqlTemplate checking = ordinary.with(
                "checkAtOnce", waitsWithDeferredRules() ? ordinary.render("codegen/mirror/pending#check_at_once") : "");
        return move == null ? checking : MoveValues.addTo(checking, keys, move);
    }

    private boolean waitsWithDeferredRules() {
        return !swapped()
                && newTables().stream()
                        .anyMatch(table -> !table.table().deferredConstraints().isEmpty());
    }

    /** Adds the expressions that go around our own writes. Without a second layout in this database they do nothing. */
    private SqlTemplate aroundStoring(SqlTemplate template) {
        SqlTemplate entry = template.with("storingEntry", new TrustCode(keys.names()).storingEntry());
        return template.with("holdMirror", migration == null ? "NULL" : entry.render("codegen/mirror/pending#hold"))
                .with("resumeMirror", migration == null ? "NULL" : entry.render("codegen/mirror/pending#resume"));
    }

    private SqlTemplate withRoot(SqlTemplate template) {
        MappedTable root = old.root();
        List<String> key = isOfAGroup() ? keys.slicing().keyColumns() : root.key();
        String seesAllRows = isOfAGroup() ? "true" : pins().seesAllRows(old);
        SqlTemplate named = template.with(
                        "root", isOfAGroup() ? template.render("codegen/record/group#root") : pins().table(root))
                .with("rootTable", root.name())
                .with("rootName", Sql.literal(root.name()))
                .with("rootKey", keys.of("t.", key))
                .with("rootKeyColumns", Sql.columns("t.", key))
                .with("rootKeyDescending", Sql.list(key, column -> "t." + Sql.identifier(column) + " DESC"))
                .with("seesAllRows", seesAllRows)
                .with("rootMatches", keys.matches("t.", key) + " AND " + seesAllRows);
        return named.with(
                "lastKey",
                named.render(isOfAGroup() ? "codegen/record/group#last_key" : "codegen/record/records#last_key"));
    }
}
