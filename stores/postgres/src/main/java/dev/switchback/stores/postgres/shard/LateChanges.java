package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.Definitions;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.codegen.drift.Changes;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Replacement;
import dev.switchback.stores.postgres.model.Staging;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Gives the old tables, for {@code rollback --all}, the changes to the new ones that no amendment could carry. With no mirror
 * to help, that takes a scan under the lock. Otherwise the application would lose a column or a rule that it has come to use.
 */
record LateChanges(Session session, Names names, List<Replacement> replacements) {

    /** They are read while our functions stand, and must run once our triggers have gone. */
    String statements() {
        Changes changes = new Changes(session, names);
        Map<String, String> waiting = Staging.stagedNames(replacements);
        List<Changes.Column> columns = changes.found().columns().stream()
                .filter(column -> waiting.containsKey(column.relation()) && column.now() != null)
                .toList();
        List<String> script = new ArrayList<>(List.of(Unamended.renaming(
                columns.stream()
                        .filter(column -> column.was() != null)
                        .map(column -> new Changes.Column(
                                Objects.requireNonNull(waiting.get(column.relation())), column.was(), column.now()))
                        .toList(),
                Changes.Column::was,
                Changes.Column::now)));
        List<Changes.Redefined> gained = changes.gainedRules();
        List<Changes.Redefined> redefined = changes.definitions();

        Definitions qualifying = new Definitions(session, List.of(), List.of());
        for (Replacement each : replacements) {
            redefined.stream()
                    .filter(change ->
                            change.holder().equals(each.table()) && change.key().isOfAColumn())
                    .forEach(change -> script.add(SqlText.renamed(Objects.toString(change.make(), ""), waiting)));
            Object added = columns.stream()
                    .filter(column -> column.relation().equals(each.table()) && column.was() == null)
                    .map(Changes.Column::now)
                    .toArray(String[]::new);
            Object key =
                    MappedTable.ownKey(Table.require(session, each.table())).toArray(String[]::new);
            script.addAll(session.texts(
                    Replacement.SCOPE.render("shard/swap#copy_columns"), each.table(), each.staged(), added, key));
            qualifying.attachments(each.table()).stream()
                    .filter(rule -> rule.valid() && rule.kind().compareTo(Attachment.Kind.FOREIGN_KEY) < 0)
                    .filter(rule -> hasGained(gained, rule.relation(), rule) && !hasGained(gained, each.staged(), rule))
                    .forEach(rule -> script.add(SqlText.renamed(rule.sql(), waiting)));
        }
        qualifying.restoreSearchPath();
        return Sql.script(script);
    }

    private static boolean hasGained(List<Changes.Redefined> gained, String table, Attachment rule) {
        return gained.stream()
                .anyMatch(each -> each.holder().equals(table) && each.name().equals(rule.name()));
    }
}
