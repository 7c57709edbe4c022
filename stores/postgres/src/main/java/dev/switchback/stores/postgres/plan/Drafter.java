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
import org.jspecify.annotations.Nullable;

/**
 * Writes the plan for an ALTER TABLE: an empty twin of each table that it names, and then the statement itself. The
 * server says what it does, by running it on those twins in a transaction that is rolled back.
 */
public record Drafter(Session session, PlanDraft.Question question, UnaryOperator<String> defaultSetting) {
    public PlanDraft draft() {
        DraftedSql given = DraftedSql.of(question.request().alter().strip());
        session.begin("ISOLATION LEVEL REPEATABLE READ")
                .execute("SET LOCAL lock_timeout = '200ms'; SET LOCAL statement_timeout = '10s'");
        List<TableSpec> altered = altered(given);
        given.requireOnlyDefinitions();
        DraftedSql sql = given.forTheServer();
        if (given.clauses().stream().anyMatch(DraftedSql.Clause::splits)) {
            return SplitDraft.draft(session, question, given);
        }
        Staging staging = Staging.of(session, question.dataset(), altered);
        Map<String, String> shortNames = new HashMap<>();
        staging.replacements().forEach(each -> shortNames.put(each.table(), shortName(each.table())));
        String create = Sql.script(altered.stream()
                        .map(spec -> twin(Table.require(session, spec.name()), shortNames, given))
                        .toList())
                + SqlText.renamed(sql.text(), shortNames);

        Expansion.create(session, "", staging.around(create));
        sql.requireLastingClauses();
        staging.replacements().forEach(each -> requireUndoable(each, sql));
        return new PlanDraft(
                question.store().name(),
                question.layout().tables().stream()
                        .filter(spec -> !altered.contains(spec))
                        .map(TableSpec::name)
                        .toList(),
                List.of(),
                settings(staging, create) + create,
                altered.stream()
                        .map(spec -> new TableSpec(spec.name(), spec.recordKey(), TableSpec.Source.COLUMNS, null))
                        .toList(),
                null,
                null);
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
    private List<TableSpec> altered(DraftedSql sql) {
        Set<String> named = sql.tables(session).stream().map(Table::name).collect(Collectors.toSet());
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
    private String twin(Table old, Map<String, String> shortNames, DraftedSql sql) {
        String table = old.name();
        if (old.partitioned()) {
            throw DraftedSql.refusal(
                    table + " is partitioned, and a table that took its name would lack what hangs on its partitions",
                    "write a plan that gives the new table another name");
        }
        String twin = Objects.requireNonNull(shortNames.get(table));
        PartitionDraft partitioning = sql.clauses().stream()
                .filter(clause -> clause.partitions() && clause.table().equals(old.shortName()))
                .map(clause -> PartitionDraft.of(session, old, clause.words()))
                .reduce((_, _) -> {
                    throw DraftedSql.refusal(table + " is partitioned twice", "give one PARTITION BY");
                })
                .orElse(null);
        List<String> statements = new ArrayList<>();
        statements.add("CREATE TABLE %s (LIKE %s INCLUDING ALL EXCLUDING INDEXES EXCLUDING STATISTICS)%s;"
                .formatted(
                        twin,
                        new DraftNames(session).visible(table),
                        partitioning == null ? "" : partitioning.clause()));
        if (partitioning != null) {
            partitioning.requireReferencesToHold();
            statements.add(sql.makePartitionOf(old.shortName()) ? "" : partitioning.partitions());
        }
        List<Attachment> attached = Replacement.attachments(session, List.of(table));
        attached.stream()
                .filter(each -> each.isUnvalidatedCheck()
                        && !sql.names("VALIDATE", each.name())
                        && !sql.names("DROP", each.name()))
                .forEach(each -> statements.add(each.dropConstraintFrom(twin)));
        attached.stream()
                .filter(each ->
                        each.valid() && (each.kind() == Attachment.Kind.UNIQUE || each.kind() == Attachment.Kind.INDEX))
                .sorted(Comparator.comparing(Attachment::kind))
                .forEach(each -> statements.add(SqlText.renamed(statementFor(each, partitioning, sql), shortNames)));

        return Sql.script(statements);
    }

    /** It is empty if partitioning needs another rule in this one's place, and the statements make that. */
    private static String statementFor(Attachment index, @Nullable PartitionDraft partitioning, DraftedSql sql) {
        if (partitioning == null || !partitioning.cannotKeep(index)) {
            return index.sql();
        }
        return SqlText.mentions(sql.text()).stream()
                        .anyMatch(mention -> mention.name().equals(index.name()))
                ? ""
                : partitioning.widened(index);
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
