package dev.switchback.stores.postgres.deploy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.spec.Amendment;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.Group;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.RowKey;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Alteration;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.model.Moving;
import dev.switchback.stores.postgres.plan.LaterRelease;
import dev.switchback.stores.postgres.plan.Redesign;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * The old store repeats a deploy, and plans the move afresh for what that leaves, all in the session's transaction.
 *
 * @param release the new store's
 */
record DeployLanding(DatasetShard datasetShard, DatasetOrders orders, LaterRelease release, Session session) {

    /** The controllers number their own amendments one by one, and one that they make meanwhile must not be taken for a deploy. */
    private static final int NUMBERS_APART = 1000;

    /** The store must be locked. */
    DeployRecord run(String id, int follows, String script) {
        Names names = datasetShard.names();
        SqlTemplate template = names.template();
        Amendment ordered = Move.of(orders, 0, true).amendment();
        CodeVersion stamp = CodeVersion.read(session, names);
        if (stamp.amendment() != follows || stamp.hasYetToFinish(ordered)) {
            throw StoreException.notReady("one of the stores has yet to take in an amendment");
        }
        session.texts(template.render(PostgresDeploys.STEPS + "enter_as_mirror"), script);
        session.texts(template.render("move/move_deploy_trust#require_in_script"), script);
        session.execute(template.render(PostgresDeploys.STEPS + "prepare_replay"));
        MoveSchema earlier = Moving.read(session, names).orElseThrow().transplant();
        Map<String, String> earlierKeys = keysOf(earlier);
        String early = session.texts(template.fill("SELECT ${code}.land_early(?::jsonb)"), script)
                .getFirst();
        List<String> redefined = session.texts(template.fill("SELECT unnest(${code}.replay_deploy(?::jsonb))"), script);
        session.texts(template.fill("SELECT ${code}.require_same_views(?::jsonb)"), script);

        Redesign redesign = Redesign.of(session, orders, release, earlier, redefined);
        Map<String, String> keys = keysOf(redesign.design());
        List<String> forgotten = earlierKeys.keySet().stream()
                .filter(table -> !Objects.equals(earlierKeys.get(table), keys.get(table)))
                .toList();
        DeployRecord.Result result = new DeployRecord.Result(
                Alteration.ofDeploy(
                        (follows / NUMBERS_APART + 1) * NUMBERS_APART,
                        redesign.design(),
                        ordered == null ? null : ordered.leastEpoch()),
                forgotten,
                redesign.newGuards(),
                redesign.objects(),
                redefined);
        new DeploySwap(datasetShard, true, orders, session).run(script, result, true);
        requireGuarded(redefined);
        String keyOrder = session.texts(template.render("move/move_keys#order")).getFirst();
        return new DeployRecord(id, follows, script, early, result, keyOrder);
    }

    /** Says how each table's keys are read. One that takes another's name, or is made again, has another number. */
    private Map<String, String> keysOf(MoveSchema design) {
        Names names = datasetShard.names();
        return new Group(orders.layout())
                .resolve(session, names, design.wholeRows()).tables().stream()
                        .collect(Collectors.toMap(MappedTable::name, table -> {
                            RowKey key = new RowKey(names, table);
                            return Json.text(List.of(
                                    session.number("SELECT ?::regclass::oid::bigint", table.name()),
                                    key.value(),
                                    key.sought()));
                        }));
    }

    private void requireGuarded(List<String> redefined) {
        List<String> unguarded = session.texts(
                datasetShard.names().template().render(PostgresDeploys.STEPS + "unguarded_triggers"),
                (Object) redefined.toArray(String[]::new));
        if (!unguarded.isEmpty()) {
            throw ProblemException.refused(
                    "crossing",
                    "the trigger " + unguarded.getFirst() + " uses a table that does not move",
                    "make it after contract");
        }
    }
}
