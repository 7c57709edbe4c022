package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.MoveDesign;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.Definitions;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Redefinition;
import dev.switchback.stores.postgres.sql.Refusals;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Asks of what an amendment brings to a move all that {@code plan} would have asked.
 *
 * @param slicing the old store's, towards the new one's
 * @param fresh what this amendment brings
 */
record AmendedBehaviour(Slicing slicing, MoveDesign design, List<Redefinition> fresh) {
    private static final Set<String> CODE =
            Set.of("trigger", "function", "procedure", "default of", "default", "expression of", "column");

    boolean bringsCode() {
        return fresh.stream().anyMatch(each -> CODE.contains(each.key().kind()));
    }

    /** On any shard of either store, since the change may have been made on one alone. Gives what stands against a canary. */
    List<Blocker> check(Session session, Layout own) {
        session.begin("");
        if (own.holdsAGroup()) {
            return List.of();
        }
        Map<String, String> placements = new TreeMap<>();
        for (TableSpec spec : own.tables()) {
            Table table = Table.require(session, spec.name());
            placements.put(table.name(), table.recordKey(spec).get(slicing.column()));
        }
        Definitions definitions = new Definitions(session, List.of(), List.of());
        boolean splitsShards = slicing.linksPerShard() > 1;
        List<Blocker> doubts = placements.keySet().stream()
                .flatMap(table -> definitions.attachments(table).stream())
                .filter(each -> each.kind() == Attachment.Kind.TRIGGER
                        && placements.keySet().containsAll(definitions.tablesReachedBy(each)))
                .flatMap(trigger -> new OwnPlacement(definitions, placements).doubt(trigger, splitsShards).stream())
                .toList();
        Refusals.throwIfAny(splitsShards && bringsCode() ? doubts : List.of());
        return doubts;
    }
}
