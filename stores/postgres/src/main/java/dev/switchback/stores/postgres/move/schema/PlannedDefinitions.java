package dev.switchback.stores.postgres.move.schema;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.codegen.drift.Changes;
import dev.switchback.stores.postgres.codegen.drift.Facts;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.PlannedFact;
import dev.switchback.stores.postgres.model.TriggerGuard;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * The old store's definitions as a move's design saw them. A shard may join the move long after that, and what it has
 * changed by then is not in the design.
 */
public final class PlannedDefinitions {
    private PlannedDefinitions() {}

    public static List<PlannedFact> read(Session session, Names names) {
        return Facts.areKept(session, names)
                ? session.records(names.template().render("shard/changes#to_plan"), PlannedFact.class)
                : List.of();
    }

    public static List<PlannedFact> common(List<List<PlannedFact>> shards) {
        Set<PlannedFact> everywhere = new HashSet<>(shards.getFirst());
        shards.forEach(shard -> everywhere.retainAll(new HashSet<>(shard)));
        return shards.stream()
                .flatMap(List::stream)
                .map(each -> everywhere.contains(each)
                        ? each
                        : new PlannedFact(each.holder(), each.kind(), each.name(), null, null, each.root()))
                .distinct()
                .toList();
    }

    /**
     * Makes them the agreed ones of the functions that have just been made.
     *
     * @return statements to follow the design's guards, which make each trigger again as it was planned
     */
    static String agreeOn(Session session, Names names, List<PlannedFact> planned) {
        if (planned.isEmpty()) {
            return "";
        }
        session.execute(names.template()
                .with("planned", Sql.literal(Json.text(planned)))
                .render("shard/changes#agree_as_planned"));
        return Sql.lines(
                new Changes(session, names)
                        .definitions().stream()
                                .filter(each -> each.kind().equals("trigger") && each.was() != null)
                                .toList(),
                each -> each.now() == null
                        ? Objects.toString(each.make())
                        : TriggerGuard.guarded(Objects.toString(each.make())));
    }
}
