package dev.switchback.stores.postgres.model;

import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.Definitions;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A new table that takes an old one's name. {@link Handover} says which of the two has it.
 *
 * @param table that name, qualified and quoted
 * @param staged the name of the one that waits, which at first is the new one
 * @param parts of the old table when the new one was made, so that a later change to them shows
 * @param converted the columns whose casts are {@link Conversions}
 */
public record Replacement(String table, String staged, List<Part> parts, List<String> converted) {
    public static final SqlTemplate SCOPE = Definitions.template()
            .with("pair", new SqlTemplate().render("shard/replace#pair"))
            .with("reach", Definitions.template().with("reached", "?::text[]").render("shard/replace#reach"));

    private static final Pattern SCHEMA_OF_INDEX =
            Pattern.compile("(?<=^ALTER INDEX IF EXISTS )(?:(?:\"[^\"]*+\")++|[^.]++)");

    /** A column, default, constraint or index. An {@code arbiter} is one that ON CONFLICT can name. */
    public record Part(String label, String definition, boolean arbiter) {
        /** A rule that is NOT VALID or NOT ENFORCED takes no scan. */
        public boolean canBeAddedAtContract() {
            return definition.endsWith(" NOT VALID") || definition.endsWith(" NOT ENFORCED");
        }
    }

    /** Shard format 1 has no {@code converted}. */
    public Replacement {
        converted = Objects.requireNonNullElse(converted, List.of());
    }

    Replacement converting(List<String> columns) {
        return new Replacement(table, staged, parts, columns);
    }

    public String stagingSchema() {
        return Sql.identifier(Objects.requireNonNull(
                SqlText.mentions(staged).iterator().next().schema()));
    }

    /** The statement that has changed a definition of the named table, for the other. A rule is only dropped. */
    public String forWaitingTable(FactKey changed, @Nullable String make) {
        String name = Sql.identifier(changed.name());
        String made = Objects.toString(make, "");
        return switch (changed.kind()) {
            case "index" -> "DROP INDEX IF EXISTS " + stagingSchema() + "." + name + ";";
            case "constraint" -> "ALTER TABLE " + staged + " DROP CONSTRAINT IF EXISTS " + name + ";";
            case "option of" -> SCHEMA_OF_INDEX.matcher(made).replaceFirst(Matcher.quoteReplacement(stagingSchema()));
            default -> SqlText.renamed(made, Map.of(table, staged));
        };
    }

    public static List<Part> partsOf(Session session, String table) {
        return session.records(
                SCOPE.with("neverNull", Table.NEVER_NULL).render("shard/replace#parts"), Part.class, table);
    }

    public static String[] oldTables(List<Replacement> replacements) {
        return replacements.stream().map(Replacement::table).toArray(String[]::new);
    }

    /** The triggers, policies and other attachments of these tables or views, with every name qualified. */
    public static List<Attachment> attachments(Session session, List<String> relations) {
        Definitions definitions = new Definitions(session, List.of(), List.of());
        List<Attachment> all = relations.stream()
                .flatMap(relation -> definitions.attachments(relation).stream())
                .toList();
        definitions.restoreSearchPath();
        return all;
    }

    /** The answers of a template in replace.sql that compares the two tables. */
    public List<String> ask(Session session, String section) {
        return session.texts(SCOPE.render("shard/replace#" + section), table, staged);
    }

    /** Statements that give the new table the old one's owner, settings and grants, and no policies. */
    public String likeness(Session session) {
        return sameAccess(session) + Sql.script(ask(session, "storage"));
    }

    /** The same without the settings of its storage. */
    public String sameAccess(Session session) {
        ask(session, "lacking_set_right").stream().findAny().ifPresent(grant -> {
            throw ProblemException.refused(
                    "unsupported_table",
                    "our role may not SET ROLE to the owner of " + table + ", and so cannot give it the new table",
                    "run: " + grant);
        });
        return Sql.script(ask(session, "access"))
                + grants(session, table, staged)
                + Sql.script(
                        session.texts(SCOPE.render("shard/replace#drop_policies"), (Object) new String[] {staged}));
    }

    /** Statements that take from the owner of {@code target} the rights that it has given up on {@code source}. */
    public static String ownersRights(Session session, String source, String target) {
        return Sql.script(session.texts(SCOPE.render("shard/replace#owners_rights"), target, source));
    }

    /** Statements that give {@code target} exactly the grants that {@code source} has now. */
    public static String grants(Session session, String source, String target) {
        return Sql.script(session.texts(SCOPE.render("shard/replace#grants"), target, source));
    }
}
