package dev.switchback.stores.postgres.move;

import dev.switchback.protocol.Blocker;
import dev.switchback.stores.postgres.catalog.Definitions;
import dev.switchback.stores.postgres.catalog.TriggerDepth;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.LateRule;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.sql.Names;
import java.util.List;

/** Asks of the new store's triggers what no {@code plan} has: an earlier release began the move, or an amendment may have brought them. */
record UnplannedTriggers(Session session, Names names, Move move) {
    private static final String QUERIES = "move/move_actions#";

    List<Blocker> faults() {
        if (move.isOld() || (move.design().surveyed() && move.amendment() == null)) {
            return List.of();
        }
        List<LateRule> rules = LateRule.of(move.transplant());
        if (rules.isEmpty()
                || !session.isTrue(Definitions.template().render(QUERIES + "is_mentioned"), TriggerDepth.FUNCTION)) {
            return List.of();
        }
        List<String> tables = Installed.require(session, names).tables();
        Definitions definitions = new Definitions(session.begin(""), List.of(), List.of());
        TriggerDepth depth = new TriggerDepth(
                definitions,
                tables.stream()
                        .flatMap(table -> definitions.attachments(table).stream())
                        .toList());
        List<Blocker> faults = rules.stream()
                .filter(this::isRunByUs)
                .flatMap(
                        key -> depth
                                .underKey(
                                        "foreign key " + key.name() + " on " + key.table(),
                                        key.table(),
                                        key.statement())
                                .stream())
                .toList();
        session.commit("");
        return faults;
    }

    private boolean isRunByUs(LateRule key) {
        return !session.hasRelation(names.code() + ".carried")
                || !session.isTrue(names.template().render(QUERIES + "is_amended"), key.table(), key.name());
    }
}
