package dev.switchback.stores.postgres.move;

import dev.switchback.protocol.Blocker;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Alteration;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The rights that a new store's default privileges gave, and that designs before the fourth release did not take away again. */
record DefaultGrants(Session session, Names names, Move move) {
    private static final int NAMED = 5;

    private static final Map<String, Set<String>> CREATED_AS = Map.of(
            "ROUTINE", Set.of("function", "procedure", "aggregate"),
            "TYPE", Set.of("type", "domain"),
            "SCHEMA", Set.of("schema"));

    /** {@code kind} is as GRANT says it, and empty for a relation. */
    private record Right(String kind, String identity, String schema, String name, String privilege, String grantee) {
        /** The new store's own objects keep their rights. */
        boolean isOnWhatWasMade(List<Set<String>> creations) {
            return kind.isEmpty()
                    || creations.stream()
                            .anyMatch(words -> words.containsAll(List.of(folded(schema), folded(name)))
                                    && !Collections.disjoint(words, CREATED_AS.getOrDefault(kind, Set.of())));
        }

        /** Overloads share a name, and not their rights. */
        boolean isGivenBy(List<String> grant) {
            return grant.containsAll(words())
                    && (!kind.equals("ROUTINE")
                            || Collections.indexOfSubList(
                                            grant, wordsOf(identity).getFirst())
                                    >= 0);
        }

        private Set<String> words() {
            return Stream.of(kind, name, privilege, grantee)
                    .filter(word -> !word.isEmpty())
                    .map(DefaultGrants::folded)
                    .collect(Collectors.toSet());
        }

        String revoke() {
            return "REVOKE " + privilege + " ON " + (kind + " " + identity).strip() + " FROM "
                    + (grantee.equals("PUBLIC") ? grantee : Sql.identifier(grantee));
        }
    }

    /** It stands while a role has a right there that neither the design nor an amendment gives it. */
    Optional<Blocker> fault() {
        if (move.isOld()) {
            return Optional.empty();
        }
        MoveSchema design = move.transplant();
        if (design.demands() != null) {
            return Optional.empty();
        }
        List<List<String>> granted = grants(design);
        List<Set<String>> creations = creations(design);
        List<String> extra = session
                .records(new SqlTemplate().render("move/default_grants"), Right.class, (Object)
                        design.withSequences(Installed.require(session, names).tables())
                                .toArray(String[]::new))
                .stream()
                .filter(right -> right.isOnWhatWasMade(creations))
                .filter(right -> granted.stream().noneMatch(right::isGivenBy))
                .map(Right::revoke)
                .toList();
        return extra.isEmpty()
                ? Optional.empty()
                : Optional.of(Blocker.of(
                        "extra_grants",
                        "the new store's default privileges gave " + extra.size()
                                + " rights that the old store does not give",
                        "grant them in the old store and run amend, or run in the new one: "
                                + String.join("; ", extra.subList(0, Math.min(NAMED, extra.size())))));
    }

    /** The words of each GRANT that the new store has been given. */
    private List<List<String>> grants(MoveSchema design) {
        Stream<String> amended = Alteration.of(move.amendment()).redefinitions().stream()
                .filter(each -> each.key().kind().equals("rights for"))
                .map(each -> Objects.toString(each.definition(), ""));
        return Stream.concat(Stream.of(design.create()), amended)
                .flatMap(script -> wordsOf(script).stream())
                .filter(words -> words.getFirst().equals("grant"))
                .toList();
    }

    private static List<List<String>> wordsOf(String script) {
        return SqlText.statements(script).stream()
                .map(statement ->
                        statement.stream().map(word -> unquoted(word.text())).toList())
                .toList();
    }

    /** The words of each CREATE of the design, as far as the name. */
    private static List<Set<String>> creations(MoveSchema design) {
        return SqlText.statements(design.create()).stream()
                .filter(statement -> statement.getFirst().text().equalsIgnoreCase("CREATE"))
                .map(statement -> statement.stream()
                        .takeWhile(word ->
                                !word.text().startsWith("(") && !word.text().equalsIgnoreCase("AS"))
                        .map(word -> unquoted(word.text()))
                        .collect(Collectors.toSet()))
                .toList();
    }

    private static String unquoted(String word) {
        return folded(word.replaceAll("^\"|\"$", "").replace("\"\"", "\""));
    }

    private static String folded(String word) {
        return word.toLowerCase(Locale.ROOT);
    }
}
