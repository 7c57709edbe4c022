package dev.switchback.stores.postgres.shard;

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
public record UnplannedTriggers(Session session, Names names, Move move) {
    private static final String QUERIES = "move/move_actions#";

    private record Misled(LateRule key, Blocker fault) {}

    public List<Blocker> faults() {
        if (!areSuspect()) {
            return List.of();
        }
        session.begin("");
        List<Blocker> faults = misled().stream().map(Misled::fault).toList();
        session.commit("");
        return faults;
    }

    /** A move may be cut over already. This is for the transaction that has made its functions again. */
    void barTheirActions() {
        if (areSuspect()) {
            // Reading definitions changes the search path.
            session.execute("SAVEPOINT reading");
            List<Misled> found = misled();
            session.execute("ROLLBACK TO reading; RELEASE reading");
            found.forEach(each -> session.texts(
                    names.template().render(QUERIES + "bar"),
                    each.key().table(),
                    each.key().name(),
                    each.fault().message()));
        }
    }

    private boolean areSuspect() {
        return !move.isOld()
                && (!move.design().surveyed() || move.amendment() != null)
                && !LateRule.of(move.transplant()).isEmpty()
                && session.isTrue(Definitions.template().render(QUERIES + "is_mentioned"), TriggerDepth.FUNCTION);
    }

    private List<Misled> misled() {
        List<String> tables = Installed.require(session, names).tables();
        Definitions definitions = new Definitions(session, List.of(), List.of());
        TriggerDepth depth = new TriggerDepth(
                definitions,
                tables.stream()
                        .flatMap(table -> definitions.attachments(table).stream())
                        .toList());
        return LateRule.of(move.transplant()).stream()
                .filter(this::isRunByUs)
                .flatMap(
                        key -> depth
                                .underKey(
                                        "foreign key " + key.name() + " on " + key.table(),
                                        key.table(),
                                        key.statement())
                                .stream()
                                .map(fault -> new Misled(key, fault)))
                .toList();
    }

    private boolean isRunByUs(LateRule key) {
        return !session.hasRelation(names.code() + ".carried")
                || !session.isTrue(names.template().render(QUERIES + "is_amended"), key.table(), key.name());
    }
}
