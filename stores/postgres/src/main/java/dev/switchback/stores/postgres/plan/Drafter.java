package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.PlanDraft;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Conversions;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Replacement;
import dev.switchback.stores.postgres.model.Replacement.Part;
import dev.switchback.stores.postgres.model.Staging;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Writes the plan for an ALTER TABLE: an empty twin of each table that it names, and then the statement itself. The
 * server says what it does, by running it on those twins in a transaction that is rolled back.
 */
public record Drafter(Session session, PlanDraft.Question question, UnaryOperator<String> defaultSetting) {
    public PlanDraft draft() {
        String alter = question.request().alter().strip();
        DraftedSql sql = DraftedSql.of(alter);
        session.begin("ISOLATION LEVEL REPEATABLE READ")
                .execute("SET LOCAL lock_timeout = '200ms'; SET LOCAL statement_timeout = '10s'");
        List<TableSpec> altered = altered(sql.withoutComments());
        sql.requireOnlyDefinitions();
        Staging staging = Staging.of(session, question.request().dataset(), altered);
        Map<String, String> shortNames = new HashMap<>();
        staging.replacements().forEach(each -> shortNames.put(each.table(), shortName(each.table())));
        String create = Sql.script(altered.stream()
                        .map(spec -> twin(spec, shortNames, sql))
                        .toList())
                + SqlText.renamed(alter, shortNames);
        Expansion.create(session, "", staging.around(create));
        sql.requireLastingClauses();
        staging.replacements().forEach(each -> requireUndoable(each, sql));
        return new PlanDraft(
                question.store().name(),
                question.layout().tables().stream()
                        .filter(spec -> !altered.contains(spec))
                        .map(TableSpec::name)
                        .toList(),
                settings(staging, create) + create,
                altered.stream()
                        .map(spec -> new TableSpec(spec.name(), spec.recordKey(), TableSpec.Source.COLUMNS, null))
                        .toList());
    }

    /** The settings that the statement would read and does not give itself, as it would find them. */
    private String settings(Staging staging, String create) {
        return staging.replacements().stream()
                .flatMap(each -> Conversions.readBy(session, each).stream())
                .map(Conversions.Read::setting)
                .distinct()
                .filter(setting -> !Conversions.isSetIn(create, setting))
                .map(setting -> "SET LOCAL " + setting + " = " + Sql.literal(defaultSetting.apply(setting)) + ";\n")
                .collect(Collectors.joining());
    }

    /** Found before anything runs, because the statement must never meet a real table. */
    private List<TableSpec> altered(String alter) {
        Set<String> named = SqlText.alteredTables(alter).stream()
                .map(name -> Table.require(session, name).name())
                .collect(Collectors.toSet());
        List<TableSpec> altered = new ArrayList<>();
        for (TableSpec spec : question.layout().tables()) {
            if (named.remove(Table.require(session, spec.name()).name())) {
                altered.add(spec);
            }
        }
        if (!named.isEmpty()) {
            throw ProblemException.refused(
                    "not_in_dataset",
                    "the statement alters " + String.join(", ", named) + ", which is not in the dataset",
                    "its tables are " + Sql.list(question.layout().tables(), TableSpec::name));
        }
        if (altered.isEmpty()) {
            throw DraftedSql.refusal(
                    "the statement names no table to change", "give ALTER TABLE or CREATE INDEX statements");
        }
        return altered;
    }

    private String shortName(String table) {
        return session.texts("SELECT quote_ident(relname) FROM pg_class WHERE oid = ?::regclass", table)
                .getFirst();
    }

    /**
     * LIKE would give the indexes other names, so they are spelled out. It would also make a NOT VALID check valid, which old rows
     * may break, so that is left for contract to add.
     */
    private String twin(TableSpec spec, Map<String, String> shortNames, DraftedSql sql) {
        Table old = Table.require(session, spec.name());
        String table = old.name();
        if (old.partitioned()) {
            throw DraftedSql.refusal(
                    table + " is partitioned, and a table that took its name would lack what hangs on its partitions",
                    "write a plan that gives the new table another name");
        }
        List<String> statements = new ArrayList<>(
                List.of("CREATE TABLE %s (LIKE %s INCLUDING ALL EXCLUDING INDEXES EXCLUDING STATISTICS);"
                        .formatted(shortNames.get(table), visibleName(table))));
        List<Attachment> attached = Replacement.attachments(session, List.of(table));
        attached.stream()
                .filter(each -> each.isUnvalidatedCheck()
                        && !sql.names("VALIDATE", each.name())
                        && !sql.names("DROP", each.name()))
                .forEach(
                        each -> statements.add(each.dropConstraintFrom(Objects.requireNonNull(shortNames.get(table)))));
        attached.stream()
                .filter(each ->
                        each.valid() && (each.kind() == Attachment.Kind.UNIQUE || each.kind() == Attachment.Kind.INDEX))
                .sorted(Comparator.comparing(Attachment::kind))
                .forEach(each -> statements.add(SqlText.renamed(each.sql(), shortNames)));
        return Sql.script(statements);
    }

    private String visibleName(String table) {
        return session.texts("SELECT ?::regclass::text", table).getFirst();
    }

    private void requireUndoable(Replacement replacement, DraftedSql sql) {
        List<String> labels = Replacement.partsOf(session, replacement.staged()).stream()
                .map(Part::label)
                .toList();
        for (Part part : replacement.parts()) {
            if (!labels.contains(part.label()) && !part.canBeAddedAtContract()) {
                throw dropped(part.label(), replacement);
            }
        }
        List<String> kept = Replacement.attachments(session, List.of(replacement.staged())).stream()
                .map(Attachment::name)
                .toList();
        for (Attachment each : Replacement.attachments(session, List.of(replacement.table()))) {
            if (sql.names("DROP", each.name()) && !kept.contains(each.name())) {
                throw dropped("constraint " + each.name(), replacement);
            }
        }
        if (session.isTrue(
                "SELECT EXISTS (SELECT FROM pg_attribute WHERE attrelid = ?::regclass AND attisdropped)",
                replacement.staged())) {
            throw DraftedSql.needsNoCopy("the statement drops a column of " + replacement.table()
                    + " and adds it again, where the copy would keep its values");
        }
        List<String> had =
                Table.names(Table.require(session, replacement.table()).columns());
        for (Table.Column column : Table.require(session, replacement.staged()).columns()) {
            if (!had.contains(column.name()) && !column.generated()) {
                throw DraftedSql.refusal(
                        "the statement adds the column " + column.name() + ", which a rollback would lose",
                        "add it to the table itself, with no default or a constant one, and draft the rest");
            }
        }
    }

    private static ProblemException dropped(String part, Replacement replacement) {
        return DraftedSql.needsNoCopy("the statement drops or renames the " + part + " of " + replacement.table());
    }
}
