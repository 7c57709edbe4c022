package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.Definitions;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Handover;
import dev.switchback.stores.postgres.model.Replacement;
import dev.switchback.stores.postgres.model.Staging;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How the tables that wait take the places of those that have the names, in either direction. None of it reads a row, so it
 * takes the same moment at any size.
 *
 * @param views over the named tables, each after those that it reads
 * @param foreignKeys from and to the named tables, but for those that stay with their table
 */
record TableSwap(
        Session session,
        List<Replacement> replacements,
        Expansion expansion,
        List<View> views,
        List<SwappedKey> foreignKeys,
        List<Sequence> sequences) {

    record View(String name, String owner, boolean materialized, boolean populated, String sql) {
        String label() {
            return "view " + name;
        }

        String giveToOwner() {
            return "ALTER " + keyword() + name + " OWNER TO " + owner + ";";
        }

        String drop() {
            return "DROP " + keyword() + name + ";";
        }

        /** It runs as the view's owner, and so needs every right and policy in place. */
        String fill() {
            return materialized && populated ? "REFRESH MATERIALIZED VIEW " + name + ";" : "";
        }

        private String keyword() {
            return materialized ? "MATERIALIZED VIEW " : "VIEW ";
        }
    }

    /** Any other object that depends on the named tables or their views. Its statements are as a sequence's, if it can be made again. */
    record Dependent(
            String label,
            boolean replicates,
            @Nullable String release,
            @Nullable String take) {}

    /** {@code release} comes before the tables trade places, and {@code take} after. */
    record Sequence(String name, String release, String take) {}

    /** It must be in a transaction. */
    static TableSwap read(Session session, Names names, List<Replacement> replacements, Expansion expansion) {
        Object tables = Replacement.oldTables(replacements);
        Definitions qualifying = new Definitions(session, List.of(), List.of());
        TableSwap tableSwap = new TableSwap(
                session,
                replacements,
                expansion,
                session.records(Replacement.SCOPE.render("shard/replace#views"), View.class, tables),
                SwappedKey.read(session, names, replacements, expansion),
                replacements.stream()
                        .flatMap(each -> Stream.concat(
                                session
                                        .records(
                                                Replacement.SCOPE.render("shard/swap#sequences"),
                                                Sequence.class,
                                                each.table(),
                                                each.staged())
                                        .stream(),
                                SwappedIdentity.of(session, each)
                                        .map(identity -> identity.swapping(names, each, expansion.swapped()))))
                        .toList());
        qualifying.restoreSearchPath();
        return tableSwap;
    }

    /** The dataset's tables, then those at the other ends of a handover's foreign keys, which it locks too. */
    static List<String> toLock(DatasetShard datasetShard, List<String> tables, Expansion expansion) {
        if (expansion.replacements().isEmpty()) {
            return tables;
        }
        try (Session session = datasetShard.server().brief()) {
            return toLock(session.begin(""), datasetShard.names(), tables, expansion);
        }
    }

    /** The same, as this transaction sees them. */
    static List<String> toLock(Session session, Names names, List<String> tables, Expansion expansion) {
        return read(session, names, expansion.replacements(), expansion).withNeighbours(tables);
    }

    private static boolean hasConstraint(Session session, @Nullable String table, String name) {
        return session.isTrue(
                "SELECT EXISTS (SELECT FROM pg_constraint WHERE conrelid = ?::regclass AND conname = ?)", table, name);
    }

    /**
     * For a migration's last step, if that finds the names with the tables that are to go. Locks the application out, runs
     * {@code first}, and swaps. The caller commits.
     */
    static void run(
            Session session,
            DatasetShard datasetShard,
            List<String> tables,
            LockAttempt attempt,
            Expansion expansion,
            Runnable first) {
        TableSwapCheck unlocked = TableSwapCheck.of(session, datasetShard.names(), expansion.replacements(), expansion);
        unlocked.require();
        session.execute(datasetShard.lock(
                        unlocked.tableSwap().firstLocks(datasetShard, attempt),
                        tables,
                        DatasetShard.LockMode.EVERYONE,
                        attempt)
                + unlocked.tableSwap().lockViews()
                + unlocked.tableSwap().rights().hold());
        first.run();
        // Read afresh, because only now can nobody add to what hangs on the tables.
        TableSwapCheck locked = TableSwapCheck.of(session, datasetShard.names(), expansion.replacements(), expansion);
        locked.require();
        SwapScript.Written script = SwapScript.of(locked.tableSwap(), datasetShard.names());
        // This dataset's triggers are gone by now, and another's are whole.
        session.execute(script.statements() + "\n" + script.lastWrites());
    }

    private List<String> withNeighbours(List<String> tables) {
        return Stream.concat(
                        tables.stream(),
                        foreignKeys.stream()
                                .flatMap(key -> key.ownsParent()
                                        ? Stream.of(key.table(), key.parent())
                                        : Stream.of(key.table())))
                .distinct()
                .toList();
    }

    /**
     * Statements that lock what an application takes before it takes a table. Some take a view or a sequence after it
     * instead, so eight tries go through every order.
     */
    String firstLocks(DatasetShard datasetShard, LockAttempt attempt) {
        return ((attempt.number() + attempt.number() / 4) % 2 == 0 ? lockViews() : "")
                + datasetShard.sequencesFirst(
                        sequences.stream().map(Sequence::name).toList(), DatasetShard.LockMode.EVERYONE, attempt);
    }

    List<Dependent> dependents() {
        String[] going = Stream.concat(
                        replacements.stream().map(Replacement::staged),
                        expansion.dropped().stream()
                                .filter(each -> each.column() == null)
                                .map(DropTarget::table))
                .toArray(String[]::new);
        return session.records(
                Replacement.SCOPE
                        .with("remade", Replacement.SCOPE.render("shard/swap_dependents#remade"))
                        .render("shard/swap_dependents#dependents"),
                Dependent.class,
                Replacement.oldTables(replacements),
                going);
    }

    List<StoredNumbers> storedNumbers() {
        return StoredNumbers.of(session, namedRelations());
    }

    SwappedRights rights() {
        return new SwappedRights(namedRelations());
    }

    /** LOCK would take their tables too. */
    String lockViews() {
        return Sql.lines(views.reversed(), View::giveToOwner);
    }

    List<String> namedRelations() {
        return Stream.concat(
                        replacements.stream().map(Replacement::table),
                        views.stream().map(View::name))
                .toList();
    }

    /** Where the plan only repeats an old table's key, the two are one key from the first swap on. */
    Expansion expansionAfter(Handover handover) {
        return expansion
                .after(handover)
                .holdingBack(expansion.heldBack().stream()
                        .filter(made -> foreignKeys.stream().noneMatch(key -> key.isDeclaredAs(made)))
                        .toList());
    }

    boolean moves(Table.ForeignKey key) {
        return foreignKeys.stream()
                .anyMatch(
                        each -> each.table().equals(key.table()) && each.name().equals(key.name()));
    }

    /** Whether this is a NOT VALID check of a named table that the waiting one lacks. */
    boolean adds(Attachment attachment) {
        return attachment.isUnvalidatedCheck()
                && !hasConstraint(
                        session, Staging.stagedNames(replacements).get(attachment.table()), attachment.name());
    }

    /** The query for {@link Handover#digests}. */
    String digests() {
        return over(List.of(Replacement.oldTables(replacements))).render("shard/swap#digests");
    }

    /** For a query with no parameters, about these tables and the views over them. */
    static SqlTemplate over(Collection<String> tables) {
        return Replacement.SCOPE.with(
                "reach",
                Replacement.SCOPE.with("reached", Sql.textArray(tables)).render("shard/replace#reach"));
    }
}
