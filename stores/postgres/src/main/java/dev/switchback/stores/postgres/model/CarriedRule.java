package dev.switchback.stores.postgres.model;

import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Alteration.Rule;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How a move's new store, or a waiting table, gets a rule that the other layout has gained, with no scan under a lock that stops writers.
 *
 * @param index built first
 * @param steps each a transaction of its own. They can be begun again from the top.
 */
public record CarriedRule(Rule rule, MoveSchema.@Nullable Index index, List<Step> steps) {
    private static final String PROOF = "proves_not_null";

    /** One that {@code scans} needs no strong lock. */
    public record Step(String sql, boolean scans) {}

    /** A rule as one shard has it. It is {@code plain} if it is valid and not deferrable. */
    public record Described(
            String type,
            boolean plain,
            @Nullable String definition,
            @Nullable String indexName,
            @Nullable String indexDefinition,
            boolean isUnique,
            List<String> columns) {

        public static Optional<Described> of(Session session, Rule rule) {
            return session
                    .records(
                            new SqlTemplate().render("codegen/drift/amend#describe_rule"),
                            Described.class,
                            rule.relation(),
                            rule.kind(),
                            rule.name())
                    .stream()
                    .findFirst();
        }

        public boolean readsLike(Described other) {
            return Objects.equals(definition, other.definition)
                    && Objects.equals(indexDefinition, other.indexDefinition);
        }
    }

    /** Empty if it is of a kind that cannot be added to a store while records arrive there. */
    public static Optional<CarriedRule> of(Rule rule, Described found) {
        String alter = "ALTER TABLE " + rule.relation() + " ";
        String name = Sql.identifier(rule.name());
        MoveSchema.Index index = found.indexName() == null
                ? null
                : new MoveSchema.Index(
                        found.indexName(),
                        Objects.requireNonNull(found.indexDefinition()).replaceFirst("INDEX", "INDEX CONCURRENTLY"));
        List<Step> steps = switch (found.type()) {
            case "i" -> List.of();
            case "u" ->
                List.of(new Step(alter + "ADD CONSTRAINT " + name + " UNIQUE USING INDEX " + name + ";", false));
            case "c" -> check(alter, name, Objects.requireNonNull(found.definition()));
            case "d" -> List.of(new Step(alter + "ALTER " + name + " SET DEFAULT " + found.definition() + ";", false));
            case "n" -> {
                List<Step> proof = check(alter, PROOF, "CHECK (" + name + " IS NOT NULL)");
                yield List.of(
                        proof.getFirst(),
                        proof.getLast(),
                        new Step(
                                alter + "ALTER " + name + " SET NOT NULL;" + alter + "DROP CONSTRAINT " + PROOF + ";",
                                false));
            }
            default -> null;
        };
        return steps == null || !found.plain() ? Optional.empty() : Optional.of(new CarriedRule(rule, index, steps));
    }

    /** A partitioned table's index cannot be built concurrently, but it takes over those that its partitions have. */
    public static List<CarriedRule> byPartitions(Session session, String index) {
        List<CarriedRule> parts = new ArrayList<>();
        for (Rule part :
                session.records(new SqlTemplate().render("codegen/drift/amend#parts_of_index"), Rule.class, index)) {
            Described found = Described.of(session, part).orElseThrow();
            parts.add(
                    Table.require(session, part.relation()).partitioned()
                            ? new CarriedRule(part, null, List.of(new Step(takeOver(part, found), false)))
                            : of(part, found).orElseThrow());
        }
        return parts;
    }

    private static String takeOver(Rule rule, Described found) {
        if (found.definition() != null) {
            return "ALTER TABLE %s ADD CONSTRAINT %s %s;"
                    .formatted(rule.relation(), Sql.identifier(rule.name()), found.definition());
        }
        String index = Objects.requireNonNull(found.indexDefinition());
        int only = SqlText.keywordsOnly(index).indexOf(" ONLY ");
        return index.substring(0, only) + index.substring(only + " ONLY".length()) + ";";
    }

    private static List<Step> check(String alter, String name, String definition) {
        return List.of(
                new Step(
                        alter + "DROP CONSTRAINT IF EXISTS " + name + ", ADD CONSTRAINT " + name + " " + definition
                                + " NOT VALID;",
                        false),
                new Step(alter + "VALIDATE CONSTRAINT " + name + ";", true));
    }

    public boolean isIn(Session session) {
        return Described.of(session, rule)
                .filter(found -> found.plain() || List.of("p", "u", "x").contains(found.type()))
                .isPresent();
    }
}
