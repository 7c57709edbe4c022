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
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Writes the plan for an ALTER TABLE: an empty twin of each table that it names, and then the statement itself. The
 * server says what it does, by running it on those twins in a transaction that is rolled back.
 */
public record Drafter(Session session, PlanDraft.Question question, UnaryOperator<String> defaultSetting) {
    private static final String CODE = "cannot_draft";

    private static final String NEW_TYPE = "\\bTYPE\\s+(?<type>(?:[^,;()]|\\([^)]*\\))+?)\\s+USING\\b";
    private static final Pattern CONVERSION = Pattern.compile("(?i)" + NEW_TYPE);

    /** A USING that only casts the column to its new type, as the copy does anyway. */
    private static final Pattern CAST = Pattern.compile("(?i)\\s(?<column>\\S+)\\s+(?:SET\\s+DATA\\s+)?" + NEW_TYPE
            + "\\s+\\k<column>\\s*::\\s*\\k<type>\\s*(?=[,;]|$)");

    public PlanDraft draft() {
        String alter = question.request().alter().strip();
        if (CONVERSION.matcher(CAST.matcher(alter).replaceAll("")).find()) {
            throw refusal(
                    "USING converts the values in a way that a rollback would have to undo",
                    "leave it out if a cast will do; otherwise give the conversion in rows, and its inverse in record");
        }
        session.begin("ISOLATION LEVEL REPEATABLE READ")
                .execute("SET LOCAL lock_timeout = '200ms'; SET LOCAL statement_timeout = '10s'");
        List<TableSpec> altered = altered(alter);
        Staging staging = Staging.of(session, question.request().dataset(), altered);
        Map<String, String> shortNames = new HashMap<>();
        staging.replacements().forEach(each -> shortNames.put(each.table(), shortName(each.table())));
        String create =
                Sql.script(altered.stream().map(spec -> twin(spec, shortNames)).toList())
                        + SqlText.renamed(alter, shortNames);
        Expansion.create(session, "", staging.around(create));
        staging.replacements().forEach(this::requireUndoable);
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
            throw refusal("the statement names no table to change", "give ALTER TABLE or CREATE INDEX statements");
        }
        return altered;
    }

    private String shortName(String table) {
        return session.texts("SELECT quote_ident(relname) FROM pg_class WHERE oid = ?::regclass", table)
                .getFirst();
    }

    /** LIKE would give the indexes other names, so they are spelled out. */
    private String twin(TableSpec spec, Map<String, String> shortNames) {
        String table = Table.require(session, spec.name()).name();
        List<String> statements = new ArrayList<>(
                List.of("CREATE TABLE %s (LIKE %s INCLUDING ALL EXCLUDING INDEXES EXCLUDING STATISTICS);"
                        .formatted(shortNames.get(table), visibleName(table))));
        Replacement.attachments(session, List.of(table)).stream()
                .filter(each ->
                        each.valid() && (each.kind() == Attachment.Kind.UNIQUE || each.kind() == Attachment.Kind.INDEX))
                .sorted(Comparator.comparing(Attachment::kind))
                .forEach(each -> statements.add(SqlText.renamed(each.sql(), shortNames)));
        return Sql.script(statements);
    }

    private String visibleName(String table) {
        return session.texts("SELECT ?::regclass::text", table).getFirst();
    }

    private void requireUndoable(Replacement replacement) {
        List<Part> after = Replacement.partsOf(session, replacement.staged());
        List<String> labels = after.stream().map(Part::label).toList();
        for (Part part : replacement.parts()) {
            if (!labels.contains(part.label())) {
                throw refusal(
                        "the statement drops or renames the " + part.label() + " of " + replacement.table(),
                        "that needs no copy, so do it to the table itself, and draft the rest");
            }
        }
        List<String> had =
                Table.names(Table.require(session, replacement.table()).columns());
        for (Table.Column column : Table.require(session, replacement.staged()).columns()) {
            if (!had.contains(column.name()) && !column.generated()) {
                throw refusal(
                        "the statement adds the column " + column.name() + ", which a rollback would lose",
                        "add it to the table itself, with no default or a constant one, and draft the rest");
            }
        }
    }

    private static ProblemException refusal(String message, String next) {
        return ProblemException.refused(CODE, message, next);
    }
}
