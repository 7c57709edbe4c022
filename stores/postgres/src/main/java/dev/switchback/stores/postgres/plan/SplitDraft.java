package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.operator.PlanDraft;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Replacement;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Drafts {@code ALTER TABLE t SPLIT (a, b) INTO other}: the columns go to a new table that has the same key. */
record SplitDraft(Session session, Table root, List<String> key, List<Table.Column> moved, String target) {
    static PlanDraft draft(Session session, PlanDraft.Question question, DraftedSql sql) {
        DraftedSql.Clause clause = sql.clauses().getFirst();
        List<DraftedSql.Words> columns = clause.words().after("SPLIT").list();
        DraftedSql.Words rest = clause.words().afterList();
        if (sql.statements().size() > 1
                || columns.isEmpty()
                || columns.stream().anyMatch(column -> column.all().size() != 1)
                || !rest.startsWith("INTO")
                || rest.all().size() != 2) {
            throw DraftedSql.refusal(
                    "cannot read the SPLIT",
                    "write ALTER TABLE name SPLIT (column, ...) INTO new_name, and no other statement");
        }
        Layout layout = question.layout();
        TableSpec spec = layout.tables().getFirst();
        Table root = Table.require(session, clause.typedTable());
        if (layout.record() != null
                || !Table.require(session, spec.name()).name().equals(root.name())) {
            throw DraftedSql.refusal(
                    "the records of " + question.dataset() + " are not the rows of " + root.shortName()
                            + " as they stand",
                    "run: switchback release " + question.dataset() + "; then draft this again without --dataset");
        }
        SplitDraft split = new SplitDraft(
                session,
                root,
                root.recordKey(spec),
                columns.stream()
                        .map(column -> root.column(column.first()))
                        .distinct()
                        .toList(),
                rest.skip(1).first());
        return split.plan(question, spec);
    }

    private PlanDraft plan(PlanDraft.Question question, TableSpec spec) {
        for (Table.Column column : moved) {
            if (key.contains(column.name()) || column.generated() || column.ownsSequence()) {
                throw DraftedSql.refusal(
                        column.name() + " is part of the key, is generated, or owns a sequence",
                        "leave it where it is");
            }
        }
        String create = Sql.script(List.of(table(), rules()));
        Expansion.create(session, "", create);
        return new PlanDraft(
                question.store().name(),
                question.layout().tables().stream().map(TableSpec::name).toList(),
                moved.stream()
                        .map(column -> spec.name() + "." + names().quoted(column.name()))
                        .toList(),
                // A foreign key would lock the real table, so the rehearsal is the first to run these.
                Sql.script(List.of(create, foreignKeys())),
                List.of(new TableSpec(names().quoted(target), key, TableSpec.Source.QUERY, rows())),
                record(),
                null);
    }

    private String table() {
        Stream<String> ofKey = key.stream().map(root::column).map(this::definition);
        Stream<String> others = moved.stream()
                .map(column -> definition(column)
                        + (column.notNull() ? " NOT NULL" : "")
                        + (column.defaultValue() == null ? "" : " DEFAULT " + column.defaultValue()));
        return "CREATE TABLE %s (\n  %s,\n  PRIMARY KEY (%s));"
                .formatted(
                        names().quoted(target),
                        Stream.concat(ofKey, others).collect(Collectors.joining(",\n  ")),
                        names().list(key));
    }

    private String definition(Table.Column column) {
        return names().quoted(column.name()) + " " + column.type() + column.collate();
    }

    private String rules() {
        return copies(Set.of(Attachment.Kind.CHECK, Attachment.Kind.UNIQUE, Attachment.Kind.INDEX));
    }

    private String foreignKeys() {
        return "ALTER TABLE %1$s ADD FOREIGN KEY (%2$s) REFERENCES %3$s (%2$s) ON UPDATE CASCADE ON DELETE CASCADE;\n"
                        .formatted(names().quoted(target), names().list(key), names().visible(root.name()))
                + copies(Set.of(Attachment.Kind.FOREIGN_KEY));
    }

    /** Statements that give the new table what contract will drop along with the columns. */
    private String copies(Set<Attachment.Kind> kinds) {
        return Sql.lines(
                Replacement.attachments(session, List.of(root.name())).stream()
                        .filter(each -> kinds.contains(each.kind())
                                && each.relation().equals(root.name())
                                && !Collections.disjoint(each.columns(), Table.names(moved)))
                        .toList(),
                this::copy);
    }

    private String copy(Attachment rule) {
        if (!newColumns().containsAll(rule.columns())) {
            throw DraftedSql.refusal(
                    "the " + rule.label() + " uses " + rule.columns() + ", which would be in two tables",
                    "move all of those columns or none, or drop it first");
        }
        Map<String, String> tables = Map.of(root.name(), names().quoted(target));
        String sql = SqlText.renamed(SqlText.withParents(rule.sql(), names()::visible), tables);
        // Indexes share their schema's names, and the old one lasts until contract.
        String own = rule.name().startsWith(root.shortName() + "_")
                ? rule.name().substring(root.shortName().length() + 1)
                : rule.name();
        return sql.replaceFirst(
                "(?<=CONSTRAINT |INDEX )" + Pattern.quote(names().quoted(rule.name())),
                Matcher.quoteReplacement(names().quoted(target + "_" + own)));
    }

    /** A record with nothing in the columns has no row. */
    private String rows() {
        return "SELECT " + names().list(newColumns()) + " FROM record"
                + (moved.stream().anyMatch(Table.Column::notNull)
                        ? ""
                        : " WHERE num_nonnulls(" + names().list(Table.names(moved)) + ") > 0");
    }

    private String record() {
        return "SELECT %s\nFROM %s o LEFT JOIN %s n ON %s"
                .formatted(
                        Sql.list(
                                root.columns(),
                                column -> (moved.contains(column) ? "n." : "o.") + names().quoted(column.name())),
                        names().visible(root.name()),
                        names().quoted(target),
                        Sql.join(" AND ", key, column -> "n.%1$s = o.%1$s".formatted(names().quoted(column))));
    }

    private List<String> newColumns() {
        return Stream.concat(key.stream(), Table.names(moved).stream()).toList();
    }

    private DraftNames names() {
        return new DraftNames(session);
    }
}
