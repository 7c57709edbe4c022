package dev.switchback.stores.postgres.codegen;

import dev.switchback.stores.postgres.jdbc.SessionSettings;
import dev.switchback.stores.postgres.sql.Scope;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Fills in session_pins.sql, from the SET clauses that the scope has as {@code pinned}. */
record SessionPins(Scope scope) {
    private static final Pattern CLAUSE = Pattern.compile("\\bSET (\\w+)");

    String functions() {
        List<String> names = names();
        return withCurrent()
                .with("ownSession", Sql.literal(SessionSettings.OWN_SESSION_MARK))
                .with(
                        "changes",
                        Sql.each(
                                ", ",
                                names.size(),
                                i -> "pg_catalog.set_config(%s, _values[%d], _shared)".formatted(names.get(i), i + 1)))
                .render("codegen/session_pins#functions");
    }

    /** An expression, which must be the first that its function evaluates. */
    String ensure() {
        return withCurrent().render("codegen/session_pins#ensure");
    }

    private Scope withCurrent() {
        return scope.with("current", "ARRAY[" + Sql.list(names(), "pg_catalog.current_setting(%s)"::formatted) + "]");
    }

    private List<String> names() {
        return Stream.concat(
                        CLAUSE.matcher(scope.get("pinned")).results().map(clause -> clause.group(1)),
                        Stream.of("lock_timeout"))
                .map(Sql::literal)
                .toList();
    }
}
