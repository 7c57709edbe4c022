package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.Definitions;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Conversions;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Replacement;
import dev.switchback.stores.postgres.model.Staging;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How new tables take the places of the old ones whose names they have. None of it reads a row, so it takes the same
 * moment at any size.
 *
 * @param views over the old tables, each after those that it reads
 * @param foreignKeys from and to the old tables, but for those that the plan made itself
 */
record TableSwap(
        Session session,
        List<Replacement> replacements,
        List<View> views,
        List<ForeignKey> foreignKeys,
        List<Sequence> sequences) {
    private static final Logger LOG = LoggerFactory.getLogger(TableSwap.class);

    record View(String name, String owner, String sql) {}

    record ForeignKey(
            String table,
            String name,
            String definition,
            String parent,
            boolean valid,
            @Nullable String comment,
            boolean ownsParent) {
        String add() {
            return PostgresMirror.addNotValid(
                    new Table.ForeignKey(table, name, definition, List.of(), parent, List.of()));
        }

        String commentAgain() {
            return comment == null
                    ? ""
                    : "COMMENT ON CONSTRAINT %s ON %s IS %s;"
                            .formatted(Sql.identifier(name), table, Sql.literal(comment));
        }
    }

    /** {@code release} comes before the old table's drop, and {@code take} after the new one has its name. */
    record Sequence(String name, boolean identity, String lock, String release, String take) {}

    /** It must be in a transaction. */
    static TableSwap read(Session session, List<Replacement> replacements, Expansion expansion) {
        Object tables = Replacement.oldTables(replacements);
        Definitions qualifying = new Definitions(session, List.of(), List.of());
        TableSwap tableSwap = new TableSwap(
                session,
                replacements,
                session.records(Replacement.SCOPE.render("shard/replace#views"), View.class, tables),
                session
                        .records(Replacement.SCOPE.render("shard/replace#foreign_keys"), ForeignKey.class, tables)
                        .stream()
                        .filter(key -> !expansion.dropped().contains(new DropTarget(key.table(), null))
                                && expansion.heldBack().stream()
                                        .noneMatch(made -> made.name().equals(key.name())
                                                && made.table()
                                                        .equals(Staging.stagedNames(replacements)
                                                                .get(key.table()))))
                        .toList(),
                replacements.stream()
                        .flatMap(each -> session
                                .records(
                                        Replacement.SCOPE.render("shard/replace#sequences"),
                                        Sequence.class,
                                        each.table(),
                                        each.staged())
                                .stream())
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
            return read(session.begin(""), expansion.replacements(), expansion).withNeighbours(tables);
        }
    }

    /** Locks the application out, runs {@code first}, and hands over. The caller commits. */
    static void run(
            Session session,
            DatasetShard datasetShard,
            List<String> tables,
            LockAttempt attempt,
            Expansion expansion,
            String first) {
        TableSwapCheck unlocked = TableSwapCheck.of(session, expansion.replacements(), expansion);
        unlocked.require();
        session.execute(datasetShard.lock(
                        unlocked.tableSwap().firstLocks(attempt), tables, DatasetShard.LockMode.EVERYONE, attempt)
                + first);
        // Read afresh, because only now can nobody add to what hangs on the tables.
        TableSwapCheck locked = TableSwapCheck.of(session, expansion.replacements(), expansion);
        locked.require();
        session.execute(locked.tableSwap().statements(datasetShard.names()));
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
     * Statements that lock what an application takes before it takes a table. A view always comes first. A sequence does
     * for some applications and not for others, so that order alternates.
     */
    private String firstLocks(LockAttempt attempt) {
        return Sql.lines(views.reversed(), view -> "ALTER VIEW " + view.name() + " OWNER TO " + view.owner() + ";")
                + (attempt.number() / 2 % 2 == 0 ? "" : Sql.lines(sequences, Sequence::lock));
    }

    List<String> oldRelations() {
        return Stream.concat(
                        replacements.stream().map(Replacement::table),
                        views.stream().map(View::name))
                .toList();
    }

    private String statements(Names names) {
        List<String> oldTables = List.of(Replacement.oldTables(replacements));
        Staging staging = new Staging(session, Sql.identifier(Staging.schemaOf(names.dataset())), replacements);
        List<String> made =
                Replacement.attachments(
                                session,
                                replacements.stream().map(Replacement::staged).toList())
                        .stream()
                        .filter(each -> each.kind() == Attachment.Kind.STATISTICS)
                        .map(Attachment::name)
                        .toList();
        List<Attachment> attached = Replacement.attachments(session, oldRelations());
        List<String> script = new ArrayList<>(
                List.of("DROP FUNCTION IF EXISTS " + Conversions.function(staging.schema()) + ";", staging.clear()));

        Definitions qualifying = new Definitions(session, List.of(), List.of());
        replacements.forEach(each -> script.add(each.likeness(session)));
        script.addAll(session.texts(
                Replacement.SCOPE.render("shard/replace#drop_policies"), (Object) Replacement.oldTables(replacements)));
        foreignKeys.forEach(key ->
                script.add("ALTER TABLE " + key.table() + " DROP CONSTRAINT " + Sql.identifier(key.name()) + ";"));
        if (!views.isEmpty()) {
            script.add("DROP VIEW " + Sql.list(views, View::name) + ";");
        }
        sequences.forEach(each -> script.add(each.release()));
        script.add(DropTarget.dropStatements(DropTarget.tables(oldTables)));

        replacements.forEach(each -> script.addAll(each.ask(session, "move_in")));
        script.add("DROP SCHEMA " + staging.schema() + ";");
        sequences.forEach(each -> script.add(each.take() + (each.identity() ? grantsAndComments(each.name()) : "")));
        views.forEach(view -> script.add(view.sql() + "ALTER VIEW " + view.name() + " OWNER TO " + view.owner() + ";"
                + grantsAndComments(view.name())));
        oldTables.forEach(table -> script.add(comments(table)));
        attached.forEach(each -> script.add(again(each, made)));
        foreignKeys.forEach(key -> script.add(key.add() + key.commentAgain()));
        script.add(rememberUnvalidated(names));
        // Last, because the statements above may need them.
        Stream.concat(
                        oldRelations().stream(),
                        sequences.stream().filter(Sequence::identity).map(Sequence::name))
                .forEach(relation -> script.add(Replacement.ownersRights(session, relation, relation)));
        qualifying.restoreSearchPath();
        return Sql.script(script);
    }

    /** Whether this is a NOT VALID check of an old table that the new one lacks. */
    boolean adds(Attachment attachment) {
        return attachment.isUnvalidatedCheck()
                && !session.isTrue(
                        "SELECT EXISTS (SELECT FROM pg_constraint WHERE conrelid = ?::regclass AND conname = ?)",
                        Staging.stagedNames(replacements).get(attachment.table()),
                        attachment.name());
    }

    private String again(Attachment attachment, List<String> statisticsMade) {
        return switch (attachment.kind()) {
            case CHECK -> adds(attachment) ? attachment.statements() : attachment.after();
            case UNIQUE -> attachment.after();
            case INDEX -> attachment.valid() ? attachment.after() : "";
            case FOREIGN_KEY -> "";
            case STATISTICS -> statisticsMade.contains(attachment.name()) ? "" : attachment.statements();
            case POLICY -> attachment.statements();
            // The plan may have given the new table a twin, for those who wrote it before contract.
            case TRIGGER ->
                "DROP TRIGGER IF EXISTS " + Sql.identifier(attachment.name()) + " ON " + attachment.table() + ";"
                        + attachment.statements();
        };
    }

    private String grantsAndComments(String relation) {
        return Replacement.grants(session, relation, relation) + comments(relation);
    }

    private String comments(String relation) {
        return Sql.script(session.texts(Replacement.SCOPE.render("shard/replace#comments"), relation));
    }

    private String rememberUnvalidated(Names names) {
        List<ForeignKey> valid = foreignKeys.stream().filter(ForeignKey::valid).toList();
        return names.template()
                .with(
                        "relations",
                        Sql.textArray(valid.stream().map(ForeignKey::table).toList()))
                .with(
                        "keyNames",
                        Sql.textArray(valid.stream().map(ForeignKey::name).toList()))
                .with("replaced", Sql.textArray(List.of(Replacement.oldTables(replacements))))
                .render("shard/replace#remember_unvalidated");
    }

    /** Validates the foreign keys that a handover left NOT VALID, and fills its statistics. It scans, but holds up no reader or writer. */
    static void validate(DatasetShard datasetShard) {
        try (Session session = datasetShard.server().background()) {
            validate(session, datasetShard.names());
        }
    }

    private static void validate(Session session, Names names) {
        String pending = names.state() + ".unvalidated";
        if (!session.hasRelation(pending)) {
            return;
        }
        for (String validate : session.texts(names.template().render("shard/replace#unvalidated"))) {
            try {
                session.execute(validate);
            } catch (StoreException e) {
                if (e.kind() != StoreException.Kind.REJECTED) {
                    throw e;
                }
                LOG.warn(
                        "{} failed, so rows had got past the old key too; it guards new writes: {}",
                        validate,
                        e.getMessage());
            }
        }
        session.execute("DROP TABLE IF EXISTS " + pending);
    }
}
