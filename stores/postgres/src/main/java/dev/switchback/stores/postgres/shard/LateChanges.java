package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.codegen.drift.Changes;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Replacement;
import dev.switchback.stores.postgres.shard.Uncarried.Change;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Gives the old tables, for {@code rollback --all}, all that is {@link Uncarried} because {@code amend} refuses some of it. With no
 * mirror to help, that takes a scan under the lock.
 */
record LateChanges(Session session, Names names, List<Replacement> replacements) {

    /** They are read under the lock while our functions stand, and must run in that transaction once our triggers have gone. */
    String statements() {
        return Sql.lines(replacements, this::statementsFor);
    }

    /** Comes first, under the lock. True if it has given the old tables columns or values, which must commit before the swap. */
    boolean carryValues() {
        boolean carried = false;
        for (Replacement pair : replacements) {
            List<Changes.Column> renamed = renamedColumns(pair);
            List<String> added = namesOf(
                    changesUnderEarlierNames(pair, renamed),
                    change -> change.kind().equals("column"));
            carried |= new LateValues(session, names, replacements, pair).carry(added);
            session.execute(Unamended.renaming(renamed, Changes.Column::was, Changes.Column::now));
        }
        return carried;
    }

    /** It gives the columns those names, under which a definition reads differently only if it has changed. */
    private List<Change> changesUnderEarlierNames(Replacement pair, List<Changes.Column> renamed) {
        session.execute(Unamended.renaming(renamed, Changes.Column::now, Changes.Column::was));
        return new Uncarried(session, names)
                .changes().stream()
                        .filter(change -> change.holder().equals(pair.table()))
                        .toList();
    }

    private String statementsFor(Replacement pair) {
        List<Changes.Column> renamed = renamedColumns(pair);
        List<Change> changes = changesUnderEarlierNames(pair, renamed);
        List<String> rules = namesOf(changes, change -> change.key().isRule());

        List<String> script = new ArrayList<>();
        changes.stream()
                .filter(change -> change.key().isRule() || change.now() == null)
                .forEach(change -> script.add(forWaitingTable(pair, change)));
        Replacement.attachments(session, List.of(pair.table())).stream()
                .filter(rule -> rule.valid() && rule.kind().compareTo(Attachment.Kind.FOREIGN_KEY) < 0)
                .filter(rule -> rule.relation().equals(pair.table()) && rules.contains(rule.name()))
                .forEach(rule -> script.add(SqlText.renamed(rule.sql(), Map.of(pair.table(), pair.staged()))));
        changes.stream()
                .filter(change -> !change.key().isRule() && change.now() != null)
                .forEach(change -> script.add(forWaitingTable(pair, change)));
        for (String table : List.of(pair.table(), pair.staged())) {
            script.add(Unamended.renaming(
                    renamed.stream()
                            .map(column -> new Changes.Column(table, column.was(), column.now()))
                            .toList(),
                    Changes.Column::was,
                    Changes.Column::now));
        }
        return Sql.script(script);
    }

    /** An added column that has taken a renamed one's name counts as renamed from a spare one. */
    private List<Changes.Column> renamedColumns(Replacement pair) {
        List<Changes.Column> columns = new Changes(session, names)
                .found().columns().stream()
                        .filter(column -> column.relation().equals(pair.table()) && column.now() != null)
                        .toList();
        List<Changes.Column> renamed = new ArrayList<>();
        for (Changes.Column column : columns) {
            if (column.was() != null) {
                renamed.add(column);
            } else if (columns.stream().anyMatch(other -> Objects.equals(other.was(), column.now()))) {
                renamed.add(new Changes.Column(pair.table(), "switchback hides " + renamed.size(), column.now()));
            }
        }
        return renamed;
    }

    private static String forWaitingTable(Replacement pair, Change change) {
        if (change.kind().equals("NOT NULL on") && change.now() != null) {
            return "ALTER TABLE %s ALTER %s SET NOT NULL;".formatted(pair.staged(), Sql.identifier(change.name()));
        }
        // An identity goes with the name.
        return change.kind().equals("identity of") ? "" : pair.forWaitingTable(change.key(), change.make());
    }

    private static List<String> namesOf(List<Change> changes, Predicate<Change> wanted) {
        return changes.stream().filter(wanted).map(Change::name).toList();
    }
}
