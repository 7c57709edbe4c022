package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.SqlText.Lexeme;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * The statements that a plan is drafted from. They only ever run on empty twins, so each must be of a kind whose whole effect
 * is on a definition that the twin keeps through contract. What is not known to be is refused.
 */
record DraftedSql(String text, List<Words> statements) {
    private static final List<String> STATEMENTS = List.of(
            "ALTER TABLE",
            "CREATE INDEX",
            "CREATE UNIQUE INDEX",
            "CREATE TYPE",
            "CREATE DOMAIN",
            "CREATE COLLATION",
            "CREATE FUNCTION",
            "CREATE SEQUENCE",
            "CREATE EXTENSION",
            "SET");

    /** The twin shows whether those that add, drop or rename something can be undone. */
    private static final List<String> TABLE_CLAUSES = List.of(
            "ADD", "DROP", "RENAME", "VALIDATE", "ALTER CONSTRAINT", "SET (", "SET TABLESPACE", "SET ACCESS METHOD");

    private static final List<String> COLUMN_CLAUSES = List.of(
            "TYPE",
            "SET DATA TYPE",
            "SET DEFAULT",
            "DROP DEFAULT",
            "SET NOT NULL",
            "DROP NOT NULL",
            "SET STORAGE",
            "SET COMPRESSION",
            "SET EXPRESSION",
            "DROP EXPRESSION",
            "ADD GENERATED");

    /** A statement, or a part of one. */
    record Words(List<Lexeme> all) {
        boolean startsWith(String keywords) {
            List<String> wanted = List.of(keywords.toLowerCase(Locale.ROOT).split(" ", -1));
            return all.size() >= wanted.size()
                    && all.subList(0, wanted.size()).stream()
                            .map(word -> word.text().toLowerCase(Locale.ROOT))
                            .toList()
                            .equals(wanted);
        }

        boolean startsWithAny(List<String> choices) {
            return choices.stream().anyMatch(this::startsWith);
        }

        /** Without these keywords, if it starts with them. */
        Words after(String keywords) {
            return startsWith(keywords) ? skip(keywords.split(" ", -1).length) : this;
        }

        Words skip(int count) {
            return new Words(all.subList(Math.min(count, all.size()), all.size()));
        }

        /** The parts between the separators that are in no brackets. */
        List<Words> split(String separator) {
            List<Words> parts = new ArrayList<>();
            int start = 0;
            int depth = 0;
            for (int i = 0; i < all.size(); i++) {
                String word = all.get(i).text();
                depth += word.equals("(") || word.equals("[") ? 1 : word.equals(")") || word.equals("]") ? -1 : 0;
                if (depth == 0 && word.equalsIgnoreCase(separator)) {
                    parts.add(new Words(all.subList(start, i)));
                    start = i + 1;
                }
            }
            parts.add(skip(start));
            return parts;
        }

        /** The list in the parentheses that it starts with. It is empty if there is none, or they are nested. */
        List<Words> list() {
            int end = all.stream().map(Lexeme::text).toList().indexOf(")");
            Words inside = new Words(startsWith("(") && end > 0 ? all.subList(1, end) : List.of());
            return inside.all().isEmpty() || inside.spelled().contains("(") ? List.of() : inside.split(",");
        }

        Words afterList() {
            return skip(all.stream().map(Lexeme::text).toList().indexOf(")") + 1);
        }

        List<String> spelled() {
            return all.stream().map(word -> Table.spelled(word.text())).toList();
        }

        String first() {
            return all.isEmpty() ? "" : spelled().getFirst();
        }

        String text() {
            return SqlText.joined(all);
        }
    }

    /**
     * One of the actions of an ALTER TABLE.
     *
     * @param table as the catalog spells it, with no schema
     * @param typedTable as the statement has it
     */
    record Clause(String table, String typedTable, Words words) {
        boolean partitions() {
            return words.startsWith("PARTITION BY");
        }

        boolean splits() {
            return words.startsWith("SPLIT");
        }

        /** The same change of type, as a statement for another column. */
        String retyping(String otherTable, String otherColumn) {
            List<Words> parts = typeAndConversion();
            String type = type();
            return "ALTER TABLE %s ALTER %s TYPE %s%s;"
                    .formatted(
                            otherTable,
                            otherColumn,
                            type,
                            parts.size() == 1 ? "" : " USING " + otherColumn + "::" + type);
        }

        String type() {
            return typeAndConversion().getFirst().text();
        }

        private List<Words> typeAndConversion() {
            return ofColumn().after("SET DATA").after("TYPE").split("USING");
        }

        boolean isOfColumn() {
            return words.startsWith("ALTER") && !words.startsWith("ALTER CONSTRAINT");
        }

        String column() {
            return words.after("ALTER").after("COLUMN").first();
        }

        Words ofColumn() {
            return words.after("ALTER").after("COLUMN").skip(1);
        }

        boolean retypes() {
            return isOfColumn() && ofColumn().after("SET DATA").startsWith("TYPE");
        }

        /** Whether it has a USING that does more than cast the column to its new type, as the copy does anyway. */
        boolean converts() {
            List<Words> parts = typeAndConversion();
            if (parts.size() == 1) {
                return false;
            }
            List<String> cast = new ArrayList<>(List.of(column(), ":", ":"));
            cast.addAll(parts.getFirst().spelled());
            return parts.size() > 2 || !parts.getLast().spelled().equals(cast);
        }

        boolean lastsThroughContract() {
            return isOfColumn()
                    ? ofColumn().startsWithAny(COLUMN_CLAUSES)
                    : words.startsWithAny(TABLE_CLAUSES) && !words.startsWith("SET TABLESPACE pg_default");
        }
    }

    static DraftedSql of(String sql) {
        return new DraftedSql(
                sql, SqlText.statements(sql).stream().map(Words::new).toList());
    }

    /** The tables that they change, each once, in their order. */
    List<Table> tables(Session session) {
        List<Table> tables = SqlText.alteredTables(Sql.join(";\n", statements, Words::text)).stream()
                .map(name -> Table.require(session, name).name())
                .distinct()
                .map(name -> Table.require(session, name))
                .toList();
        if (tables.isEmpty()) {
            throw refusal("the statement names no table to change", "give ALTER TABLE or CREATE INDEX statements");
        }
        return tables;
    }

    /** Without the statements that partition or split a table, which are ours and not the server's. */
    DraftedSql forTheServer() {
        StringBuilder rest = new StringBuilder(text);
        for (Words each : statements.reversed()) {
            List<Clause> clauses = clausesOf(each);
            if (clauses.stream().anyMatch(clause -> clause.partitions() || clause.splits())) {
                if (clauses.size() > 1) {
                    throw refusal(
                            "PARTITION BY and SPLIT take no other action beside them",
                            "give each an ALTER TABLE of its own");
                }
                int end = each.all().getLast().end();
                rest.delete(each.all().getFirst().start(), text.startsWith(";", end) ? end + 1 : end);
            }
        }
        return of(rest.toString().strip());
    }

    /** What follows the last word may be a comment that would swallow a semicolon, so it is left out. */
    String followedBy(Collection<String> more) {
        return text.substring(0, statements.getLast().all().getLast().end()) + ";\n" + Sql.script(more);
    }

    /** Whether they make a partition of this table. */
    boolean makePartitionOf(String table) {
        return statements.stream()
                .anyMatch(each -> makesAPartition(each) && each.skip(5).first().equals(table));
    }

    private static boolean makesAPartition(Words statement) {
        return statement.startsWith("CREATE TABLE") && statement.skip(3).startsWith("PARTITION OF");
    }

    /** To be asked before any of them runs. */
    void requireOnlyDefinitions() {
        List<String> partitioned =
                clauses().stream().filter(Clause::partitions).map(Clause::table).toList();
        boolean altered = false;
        for (Words each : statements) {
            if (!each.startsWithAny(STATEMENTS)
                    && !(makesAPartition(each)
                            && partitioned.contains(each.skip(5).first()))) {
                throw refusal(
                        "the statement "
                                + SqlText.joined(each.all().stream().limit(2).toList())
                                + " would reach only an empty twin of the table",
                        "run it by itself, before start or after contract; a draft takes ALTER TABLE and CREATE INDEX");
            }
            if (altered && each.startsWith("SET")) {
                throw refusal(
                        "a SET comes after an ALTER TABLE, and the copy converts all values under the same settings",
                        "put it first");
            }
            altered |= each.startsWith("ALTER TABLE");
        }
        Set<List<String>> retyped = new HashSet<>();
        for (Clause each : clauses().stream().filter(Clause::retypes).toList()) {
            if (each.converts()) {
                throw refusal(
                        "USING converts the values in a way that a rollback would have to undo",
                        "leave it out if a cast will do; otherwise give the conversion in rows, and its inverse in record");
            }
            if (!retyped.add(List.of(each.table(), each.column()))) {
                throw refusal(
                        "the statement changes the type of " + each.column() + " twice, and the copy casts it once",
                        "give only the last type");
            }
        }
    }

    /** To be asked once the server has run them, so that it is the one to name a mistake in their syntax. */
    void requireLastingClauses() {
        for (Clause each : clauses()) {
            if (!each.lastsThroughContract()) {
                throw needsNoCopy("contract gives the new table the old one's row-level security, owner, identity,"
                        + " triggers and settings, which would undo "
                        + each.words().text());
            }
        }
    }

    /** Whether a clause with this verb, such as DROP, names the constraint. */
    boolean names(String verb, String constraint) {
        return clauses().stream()
                .map(Clause::words)
                .filter(words -> words.startsWith(verb + " CONSTRAINT"))
                .anyMatch(words -> words.skip(2).after("IF EXISTS").first().equals(constraint));
    }

    List<Clause> clauses() {
        return statements.stream().flatMap(each -> clausesOf(each).stream()).toList();
    }

    private static List<Clause> clausesOf(Words statement) {
        if (!statement.startsWith("ALTER TABLE")) {
            return List.of();
        }
        Words named =
                statement.after("ALTER TABLE").after("IF EXISTS").after("ONLY").after("(");
        int ofSchema = named.skip(1).startsWith(".") ? 2 : 0;
        String typed = SqlText.joined(named.all().stream().limit(ofSchema + 1L).toList());
        Words table = named.skip(ofSchema);
        return table.skip(1).after(")").after("*").split(",").stream()
                .map(words -> new Clause(table.first(), typed, words))
                .toList();
    }

    static ProblemException needsNoCopy(String message) {
        return refusal(message, "that needs no copy, so do it to the table itself, and draft the rest");
    }

    static ProblemException refusal(String message, String next) {
        return ProblemException.refused("cannot_draft", message, next);
    }
}
