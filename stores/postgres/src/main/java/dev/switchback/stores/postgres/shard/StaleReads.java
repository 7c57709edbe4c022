package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.Blocker;
import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.Declaration;
import dev.switchback.stores.postgres.catalog.Definitions;
import dev.switchback.stores.postgres.catalog.TriggerText;
import dev.switchback.stores.postgres.codegen.mirror.Lags;
import dev.switchback.stores.postgres.codegen.mirror.Lags.Lag;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** No trigger may read a layout that is behind until its statement ends. */
public record StaleReads(Session session, List<Lag> lags) {

    /** Of the triggers as they are now. One on a table outside the dataset changes none of the dataset's facts. */
    static List<Blocker> faults(Session session, Names names) {
        List<Lag> lags = Lags.kept(session, names);
        if (lags.isEmpty()) {
            return List.of();
        }
        List<Blocker> found = new StaleReads(session.begin(""), lags).undeclared();
        session.commit("");
        return found;
    }

    public void requireNone() {
        Refusals.throwIfAny(undeclared());
    }

    private List<Blocker> undeclared() {
        if (lags.isEmpty()) {
            return List.of();
        }
        Definitions definitions = new Definitions(session, List.of(), List.of());
        List<Blocker> found = new ArrayList<>();
        Set<String> asked = new HashSet<>();
        for (Lag lag : lags) {
            Set<String> names = Set.copyOf(lag.stale());
            session
                    .texts(
                            new SqlTemplate().render("plan/safeguards#tied_by_actions"),
                            lag.written(),
                            lag.tables().toArray(String[]::new))
                    .stream()
                    .flatMap(table -> definitions.attachments(table).stream())
                    .filter(each -> each.kind() == Attachment.Kind.TRIGGER)
                    .map(trigger -> TriggerText.of(definitions, trigger))
                    .filter(text -> text.isOpaque()
                            || text.names(names)
                            || text.tablesAndViews()
                                    .anyMatch(each -> !each.type().equals("table") || each.partitionOf() != null))
                    .filter(text -> asked.add(text.trigger().label()))
                    .forEach(text -> text.lacking("needs no mirrored value")
                            .ifPresent(declaration -> found.add(Blocker.of(
                                    Declaration.CODE,
                                    "the " + text.trigger().label() + " may read "
                                            + String.join(", ", new TreeSet<>(names))
                                            + ", which is behind until the statement ends, after " + lag.cause(),
                                    "have it read the table that is written or, if it needs no such value, declare so"
                                            + " where it is made: " + declaration.statement()))));
        }
        definitions.restoreSearchPath();
        return found;
    }
}
