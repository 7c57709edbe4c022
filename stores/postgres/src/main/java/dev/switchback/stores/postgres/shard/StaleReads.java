package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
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
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** No trigger may read a layout that is behind until its statement ends. */
public record StaleReads(Session session, List<Lag> lags) {
    private static final String TEMPLATES = "codegen/mirror/lags#";

    private record Finding(Attachment trigger, Blocker blocker) {}

    /** @param marks by the trigger's name */
    private record Survey(String relation, List<String> called, String keys, Map<String, String> marks) {}

    /** A row of the table of that name in lags.sql. */
    private record Tied(
            String relation,
            Set<String> stale,
            List<String> called,
            String keys,
            Set<String> passed,
            Set<String> failed) {}

    /**
     * Of the triggers as they are now, and the shard then refuses the writes that may run those. One on a table outside the dataset
     * changes none of the dataset's facts.
     */
    static List<Blocker> faults(Session session, Names names) {
        List<Lag> lags = Lags.kept(session, names);
        if (lags.isEmpty()) {
            return List.of();
        }
        StaleReads reads = new StaleReads(session.begin(""), lags);
        // The functions of 0.6 refuse no write.
        List<Finding> found =
                session.hasRelation(names.code() + ".tied") ? reads.noteUndeclared(names) : reads.undeclared();
        session.commit("");
        return found.stream().map(Finding::blocker).toList();
    }

    public void requireNone() {
        Refusals.throwIfAny(undeclared().stream().map(Finding::blocker).toList());
    }

    /** The marks are read first, so that a trigger which comes meanwhile has none. */
    private List<Finding> noteUndeclared(Names names) {
        Map<String, Survey> surveys = new TreeMap<>();
        Map<String, Set<String>> stale = new TreeMap<>();
        for (Lag lag : lags) {
            for (Survey table : session.records(names.template().render(TEMPLATES + "survey"), Survey.class, (Object)
                    tiedTo(lag).toArray(String[]::new))) {
                surveys.putIfAbsent(table.relation(), table);
                stale.computeIfAbsent(table.relation(), _ -> new TreeSet<>()).addAll(lag.stale());
            }
        }
        List<Finding> found = undeclared();
        List<Tied> tied = surveys.values().stream()
                .map(table -> judged(table, Objects.requireNonNull(stale.get(table.relation())), found))
                .toList();
        session.texts(names.template().render(TEMPLATES + "note"), Json.text(tied));
        return found;
    }

    private static Tied judged(Survey table, Set<String> stale, List<Finding> found) {
        Tied tied = new Tied(table.relation(), stale, table.called(), table.keys(), new TreeSet<>(), new TreeSet<>());
        table.marks().forEach((name, mark) -> {
            boolean fails = found.stream()
                    .map(Finding::trigger)
                    .anyMatch(trigger ->
                            trigger.name().equals(name) && trigger.relation().equals(table.relation()));
            (fails ? tied.failed() : tied.passed()).add(mark);
        });
        return tied;
    }

    private List<String> tiedTo(Lag lag) {
        return session.texts(
                new SqlTemplate().render("plan/safeguards#tied_by_actions"),
                lag.written(),
                lag.tables().toArray(String[]::new));
    }

    private List<Finding> undeclared() {
        if (lags.isEmpty()) {
            return List.of();
        }
        Definitions definitions = new Definitions(session, List.of(), List.of());
        List<Finding> found = new ArrayList<>();
        Set<String> asked = new HashSet<>();
        for (Lag lag : lags) {
            Set<String> names = Set.copyOf(lag.stale());
            tiedTo(lag).stream()
                    .flatMap(table -> definitions.attachments(table).stream())
                    .filter(each -> each.kind() == Attachment.Kind.TRIGGER)
                    .map(trigger -> TriggerText.of(definitions, trigger))
                    .filter(text -> text.isOpaque()
                            || text.names(names)
                            || text.tablesAndViews()
                                    .anyMatch(each -> !each.type().equals("table") || each.partitionOf() != null))
                    .filter(text -> asked.add(text.trigger().label()))
                    .forEach(text -> text.lacking("needs no mirrored value")
                            .ifPresent(declaration ->
                                    found.add(new Finding(text.trigger(), blocker(text, lag, declaration)))));
        }
        definitions.restoreSearchPath();
        return found;
    }

    private static Blocker blocker(TriggerText text, Lag lag, Declaration declaration) {
        return Blocker.of(
                Declaration.CODE,
                "the " + text.trigger().label() + " may read " + String.join(", ", new TreeSet<>(lag.stale()))
                        + ", which is behind until the statement ends, after " + lag.cause(),
                "have it read the table that is written or, if it needs no such value, declare so where it is made: "
                        + declaration.statement());
    }
}
