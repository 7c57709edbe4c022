package dev.switchback.stores.postgres;

import dev.switchback.protocol.Json;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The old store's definitions as a move's design saw them. A shard may join the move long after that, and what it has
 * changed by then is not in the design.
 */
final class PlannedDefinitions {
    private PlannedDefinitions() {}

    /** It has no {@code definition} if the shards differ in it, as their sequences may. */
    record Fact(
            String holder,
            String kind,
            String name,
            @Nullable String definition,
            @Nullable String unmake,
            @Nullable String root) {}

    static List<Fact> read(Session session, Names names) {
        return Facts.areKept(session, names)
                ? session.records(names.scope().render("changes#to_plan"), Fact.class)
                : List.of();
    }

    static List<Fact> common(List<List<Fact>> shards) {
        Set<Fact> everywhere = new HashSet<>(shards.getFirst());
        shards.forEach(shard -> everywhere.retainAll(new HashSet<>(shard)));
        return shards.stream()
                .flatMap(List::stream)
                .map(each -> everywhere.contains(each)
                        ? each
                        : new Fact(each.holder(), each.kind(), each.name(), null, null, each.root()))
                .distinct()
                .toList();
    }

    /**
     * Makes them the agreed ones of the functions that have just been made.
     *
     * @return statements to follow the design's guards, which make each trigger again as it was planned
     */
    static String agreeOn(Session session, Names names, List<Fact> planned) {
        if (planned.isEmpty()) {
            return "";
        }
        session.execute(
                names.scope().with("planned", Sql.literal(Json.text(planned))).render("changes#agree_as_planned"));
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
