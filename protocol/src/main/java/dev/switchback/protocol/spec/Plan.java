package dev.switchback.protocol.spec;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A plan file.
 *
 * @param store the store of the new layout
 * @param keep old tables that the new layout shares
 * @param dropAtContract columns of kept tables that only the old layout has, each {@code table.column}
 * @param create SQL that makes the new tables
 * @param tables the new tables: {@code QUERY} where the file gives {@code rows}, else {@code COLUMNS}
 * @param record the query that reads records from the new layout
 * @param normalize a query over {@code record}, applied to both sides of every comparison
 * @param addToOld SQL that gives new-only columns a home in the old layout
 * @param placement in a move, how the new store's shards share the records; by default as the old ones do
 * @param detachAfter in a move, how long the new store may be out of reach before it is detached unasked. That
 *     ends an outage of writes with nobody on call; the gain was not measured. It is off because each write then has one
 *     copy, until {@code start} has caught the new store up. Set it where failed writes cost more than that. See
 *     journal/suspending-a-new-store.md.
 * @param whenDown in a move, what writes do while a new store that has never served is out of reach. The controllers
 *     fill it in at the start.
 * @param directSql it is no part of a running move's plan, so more writers may be declared gone later. The design keeps the choice.
 * @param keepOldDatabase contract of a whole database closes the old one, and drops nothing of it
 */
public record Plan(
        String migration,
        String dataset,
        Duration reversibleFor,
        String store,
        List<String> keep,
        List<String> dropAtContract,
        @Nullable String create,
        List<TableSpec> tables,
        @Nullable String record,
        @Nullable String normalize,
        @Nullable String addToOld,
        @Nullable Placement placement,
        @Nullable Duration detachAfter,
        @Nullable WhenDown whenDown,
        @Nullable DirectSql directSql,
        @Nullable Boolean keepOldDatabase) {

    /** One that says nothing of direct SQL or the old database. */
    public Plan(
            String migration,
            String dataset,
            Duration reversibleFor,
            String store,
            List<String> keep,
            List<String> dropAtContract,
            @Nullable String create,
            List<TableSpec> tables,
            @Nullable String record,
            @Nullable String normalize,
            @Nullable String addToOld,
            @Nullable Placement placement,
            @Nullable Duration detachAfter,
            @Nullable WhenDown whenDown) {
        this(
                migration,
                dataset,
                reversibleFor,
                store,
                keep,
                dropAtContract,
                create,
                tables,
                record,
                normalize,
                addToOld,
                placement,
                detachAfter,
                whenDown,
                null,
                null);
    }

    public DirectSql directSqlOrDefault() {
        return directSql == null ? DirectSql.REFUSED : directSql;
    }

    public Plan withDirectSql(@Nullable DirectSql terms) {
        return with(create, whenDown, terms);
    }

    /** With this choice, unless it names its own. */
    public Plan whenDownOr(@Nullable WhenDown choice) {
        return with(create, whenDown == null ? choice : whenDown, directSql);
    }

    /** For a plan under which no move runs. The choice means nothing there, and earlier releases stored this one. */
    public Plan asStored() {
        return whenDownOr(WhenDown.SUSPEND);
    }

    public Plan creating(String sql) {
        return with(sql, whenDown, directSql);
    }

    private Plan with(@Nullable String sql, @Nullable WhenDown choice, @Nullable DirectSql terms) {
        return new Plan(
                migration,
                dataset,
                reversibleFor,
                store,
                keep,
                dropAtContract,
                sql,
                tables,
                record,
                normalize,
                addToOld,
                placement,
                detachAfter,
                choice,
                terms,
                keepOldDatabase);
    }

    public boolean keepsOldDatabase() {
        return keepOldDatabase != null && keepOldDatabase;
    }

    public boolean keeps(TableSpec table) {
        return keepsEverything() || keep.stream().anyMatch(table::isNamed);
    }

    /** Whether a new table takes this old one's name. */
    public boolean replaces(TableSpec table) {
        return !keeps(table) && tables.stream().anyMatch(made -> table.isNamed(made.name()));
    }

    /** It names no table, so it moves them all as they are. */
    public boolean keepsEverything() {
        return keep.isEmpty() && tables.isEmpty();
    }
}
