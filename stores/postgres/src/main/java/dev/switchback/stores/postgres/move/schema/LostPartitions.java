package dev.switchback.stores.postgres.move.schema;

import dev.switchback.stores.postgres.catalog.CatalogChange;
import dev.switchback.stores.postgres.catalog.CatalogChange.Added;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Alteration;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.function.Supplier;

/**
 * The partitions that a move's design may make, and that its amendments have lost since. A store that is made afresh drops them while
 * they are empty. A table that has such a name, as an archived partition does, is kept out of the way meanwhile.
 */
record LostPartitions(Session session, List<String> names) {
    static LostPartitions of(Session session, Alteration alteration) {
        return new LostPartitions(
                session,
                alteration.redefinitions().stream()
                        .filter(each -> !each.inOldStore() && each.losesPartition())
                        .map(each -> each.key().name())
                        .toList());
    }

    /** Runs the design's statements in the session's transaction, and gives what is left of their objects. */
    List<Added> leaveOutOf(Supplier<CatalogChange> creating) {
        if (names.isEmpty()) {
            return creating.get().objects();
        }
        List<Namesake> namesakes = session.records(query("namesakes"), Namesake.class);
        session.execute(Sql.lines(namesakes, Namesake::away));
        List<Added> made = creating.get().objects();
        List<Added> lost = names.stream()
                .filter(session::hasRelation)
                .map(name -> new Added("table", name))
                .toList();
        session.execute(String.join("\n", session.texts(query("detach")))
                + (lost.isEmpty() ? "" : Expansion.remove(lost))
                + Sql.lines(
                        namesakes, each -> each.back() + Expansion.remove(List.of(new Added("schema", each.aside())))));
        return made.stream().filter(each -> !lost.contains(each)).toList();
    }

    private record Namesake(String aside, String away, String back) {}

    private String query(String name) {
        return new SqlTemplate().with("names", Sql.textArray(names)).render("move/lost_partitions#" + name);
    }
}
