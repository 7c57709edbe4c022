package dev.switchback.stores.postgres.catalog;

import dev.switchback.stores.postgres.sql.Sql;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the owner of a trigger or a sequence says of it, where its text proves nothing. It stands in the object's comment,
 * so it moves with the object, holds for later migrations, and can be given in the middle of one.
 *
 * @param object as {@code COMMENT ON} names it
 */
public record Declaration(String object, String words) {
    public static final String CODE = "undeclared";

    /** It ends in a mark of the functions' text, and so lapses when one of them changes. */
    public static Declaration of(Attachment trigger, Collection<Definition> reached, String words) {
        List<String> bodies = reached.stream()
                .flatMap(each -> Stream.ofNullable(each.body()))
                .map(body -> body.replaceAll("\\s+", ""))
                .sorted()
                .toList();
        return new Declaration(
                "TRIGGER " + Sql.identifier(trigger.name()) + " ON " + trigger.relation(),
                "%s (%08x)".formatted(words, bodies.hashCode()));
    }

    public boolean isIn(@Nullable String comment) {
        return Objects.toString(comment, "").contains(text());
    }

    public String statement() {
        return statementAfter(null);
    }

    /** It keeps the present comment, which may hold another declaration. */
    public String statementAfter(@Nullable String comment) {
        return "COMMENT ON " + object + " IS " + Sql.literal(comment == null ? text() : comment + " " + text()) + ";";
    }

    private String text() {
        return "switchback: " + words;
    }
}
