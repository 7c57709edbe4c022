package dev.switchback.stores.postgres.deploy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.catalog.RowKey;
import dev.switchback.stores.postgres.codegen.CodeSwap;
import dev.switchback.stores.postgres.codegen.SpentCode;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.KeptAmendment;
import dev.switchback.stores.postgres.model.LateRule;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.model.Moving;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** Makes a store's functions and triggers for the schema that a deploy has left, in the session's transaction. */
record DeploySwap(DatasetShard datasetShard, boolean isOld, DatasetOrders orders, Session session) {

    /** @param isInStep the store had every write from before the deploy */
    void run(String script, DeployRecord.Result result, boolean isInStep) {
        Names names = datasetShard.names();
        Move move = Move.of(orders, 0, isOld).under(result.amendment());
        List<String> earlierSequences =
                Moving.read(session, names).orElseThrow().transplant().sequenceNames();
        Blueprint blueprint = Blueprint.ofMove(
                session,
                move,
                Keys.installed(session, names, datasetShard.slicing()),
                Installed.require(session, names),
                orders.layout());
        session.execute(withRowIndexes(blueprint)
                + names.template()
                        .with("forgotten", Sql.textArray(result.forgotten()))
                        .render(PostgresDeploys.STEPS + "forget_keys")
                + "\n" + result.guards());
        CodeSwap code = new CodeSwap(names);
        code.prepare(session, blueprint);
        session.execute(code.activate(blueprint)
                + CodeVersion.of(result.amendment(), false).statements(names)
                + KeptAmendment.statement(move, names)
                + Moving.keeping(move.transplant(), names)
                + new SpentCode(names).setAside(session)
                + names.template().render(PostgresDeploys.STEPS + "after_arming")
                + "\n" + (isOld ? "" : inNewStore(move, result))
                + code.seal());
        session.texts(
                names.template().fill("SELECT ${code}.relist_sequences(?, ?::jsonb, ?), ${code}.turn_gate()"),
                earlierSequences.toArray(String[]::new),
                script,
                isInStep);
    }

    private String withRowIndexes(Blueprint blueprint) {
        Names names = datasetShard.names();
        List<RowKey.Index> wanted = blueprint.tables().stream()
                .flatMap(table -> new RowKey(names, table).indexes().stream())
                .toList();
        return names.template()
                        .with("prefix", Sql.literal(RowKey.indexPrefix(names)))
                        .with(
                                "wanted",
                                Sql.textArray(wanted.stream()
                                        .map(RowKey.Index::qualifiedName)
                                        .toList()))
                        .render(PostgresDeploys.STEPS + "drop_unwanted_indexes")
                + "\n" + Sql.lines(wanted, index -> index.create("IF NOT EXISTS")) + "\n";
    }

    private String inNewStore(Move move, DeployRecord.Result result) {
        List<LateRule> rules = LateRule.of(move.transplant());
        SqlTemplate template = datasetShard.names().template();
        return template.with("number", result.amendment().number())
                .with(
                        "ruledTables",
                        Sql.textArray(rules.stream().map(LateRule::table).toList()))
                .with(
                        "lateRules",
                        Sql.textArray(rules.stream().map(LateRule::name).toList()))
                .with("objects", Sql.literal(Json.text(result.objects())))
                .with("redefined", Sql.textArray(result.redefined()))
                .render(PostgresDeploys.STEPS + "in_new_store");
    }
}
