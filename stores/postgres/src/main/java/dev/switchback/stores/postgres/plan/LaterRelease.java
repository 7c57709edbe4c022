package dev.switchback.stores.postgres.plan;

import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.Definition;
import dev.switchback.stores.postgres.catalog.Definitions;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.SchemaExport;
import dev.switchback.stores.postgres.sql.Refusals;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What the new store's release of PostgreSQL makes of the old one's definitions.
 *
 * @param keywords the words that it does not take as names
 */
public record LaterRelease(int number, Set<String> keywords) {
    private static final int WITH_SAFE_SEARCH_PATH = 17;

    static LaterRelease of(Session session) {
        return new LaterRelease(
                Math.toIntExact(session.number("SELECT current_setting('server_version_num')::integer / 10000")),
                Set.copyOf(session.texts("SELECT word FROM pg_get_keywords() WHERE catcode <> 'U'")));
    }

    /** The cargo with quotes around each name that has become a keyword. Refuses what would fail only once there are rows. */
    public SchemaExport adapt(SchemaExport cargo, Session inOld, Definitions definitions, Refusals refusals) {
        LaterRelease old = of(inOld);
        if (old.number() < WITH_SAFE_SEARCH_PATH && number >= WITH_SAFE_SEARCH_PATH) {
            requireOwnSearchPaths(cargo, definitions, refusals);
        }
        Set<String> fresh = new HashSet<>(keywords);
        fresh.removeAll(old.keywords());
        return cargo.rewritten(sql -> SqlText.keepingLists(SqlText.quoting(sql, fresh)));
    }

    private void requireOwnSearchPaths(SchemaExport cargo, Definitions definitions, Refusals refusals) {
        List<Definition> used = Stream.concat(
                        Stream.concat(cargo.beforeCopy().stream(), cargo.afterCopy().stream())
                                .filter(each ->
                                        each.kind() == Attachment.Kind.INDEX || each.kind() == Attachment.Kind.UNIQUE)
                                .map(Attachment::needs),
                        cargo.objects().stream()
                                .filter(each -> each.type().equals("materialized view"))
                                .map(Definition::needs))
                .flatMap(needs -> definitions.of(needs).stream())
                .filter(each -> !each.holdsRows())
                .toList();
        definitions.closure(used).stream()
                .filter(each -> needsSearchPath(each, definitions))
                .forEach(function -> refusals.add(
                        "unfit_server",
                        "PostgreSQL " + number
                                + " builds indexes and materialized views with no search path, which the "
                                + function.label() + " needs",
                        "run in the old store: ALTER FUNCTION " + function.identity()
                                + " SET search_path FROM CURRENT"));
    }

    private static boolean needsSearchPath(Definition function, Definitions definitions) {
        String body = function.body();
        return body != null
                && !Objects.toString(function.sql()).contains("\n SET search_path TO ")
                && definitions
                        .mentioned(
                                SqlText.mentions(body).stream()
                                        .filter(each -> each.schema() == null)
                                        .toList(),
                                null)
                        .stream()
                        // A variable often has a table's name.
                        .anyMatch(each -> !each.holdsRows());
    }
}
