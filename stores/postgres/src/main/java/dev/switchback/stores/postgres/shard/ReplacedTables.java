package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.Blocker;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Conversions;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Replacement;
import dev.switchback.stores.postgres.model.Staging;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * How contract ends the old tables that have given up their names.
 *
 * @param sequences those that {@code drop} widens. Until then they end where the old columns do.
 * @param drop statements for when the new tables have the names
 */
record ReplacedTables(List<String> sequences, String drop) {
    private record Narrow(String name, String widen) {}

    static ReplacedTables of(Session session, Names names, Expansion expansion) {
        List<Replacement> replacements = expansion.replacements();
        if (replacements.isEmpty()) {
            return new ReplacedTables(List.of(), "");
        }
        if (expansion.swapped()) {
            Refusals.throwIfAny(dependents(session, names, expansion).stream().toList());
        }
        List<Narrow> narrow = replacements.stream()
                .flatMap(each -> Stream.concat(
                        session
                                .records(
                                        Replacement.SCOPE.render("shard/swap#narrow_sequences"),
                                        Narrow.class,
                                        each.table(),
                                        expansion.swapped() ? each.table() : each.staged())
                                .stream(),
                        SwappedIdentity.of(session, each)
                                .filter(identity -> identity.isWidened(expansion.swapped()))
                                .map(identity -> new Narrow(identity.sequence(), identity.widen()))))
                .toList();
        Staging staging = new Staging(session, Sql.identifier(names.staging()), replacements);
        return new ReplacedTables(
                narrow.stream().map(Narrow::name).toList(),
                Sql.script(List.of(
                        DropTarget.dropOnly(waiting(expansion)),
                        "DROP FUNCTION IF EXISTS " + Conversions.function(staging.schema()) + ";",
                        staging.clear(),
                        "DROP SCHEMA " + staging.schema() + ";",
                        Sql.lines(narrow, Narrow::widen))));
    }

    /** What has been made to depend on them since they began to wait. */
    static Optional<Blocker> dependents(Session session, Names names, Expansion expansion) {
        return DropTarget.dependents(
                session,
                names,
                Stream.concat(waiting(expansion).stream(), expansion.dropped().stream())
                        .toList());
    }

    private static List<DropTarget> waiting(Expansion expansion) {
        return DropTarget.tables(
                expansion.replacements().stream().map(Replacement::staged).toList());
    }
}
