package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.codegen.capture.UnnotedWrites;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.shard.DatasetShard.LockMode;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** Takes a shard's fences to the epochs and authorities of its orders. */
final class OrderedFences {
    private final DatasetShard datasetShard;
    private final DatasetOrders dataset;
    private final LockAttempt attempt;
    private final ShardOrders orders;
    private final SqlTemplate template;
    private String guard = "";

    OrderedFences(DatasetShard datasetShard, DatasetOrders dataset, LockAttempt attempt) {
        this.datasetShard = datasetShard;
        this.dataset = dataset;
        this.attempt = attempt;
        this.orders = dataset.shards().get(datasetShard.index());
        this.template = datasetShard.names().template();
    }

    /** In short transactions, since the admission holds every writer while it deals with the notes that are left. */
    void restampAhead() {
        try (Session session = datasetShard.server().background()) {
            if (!session.isTrue(
                    "SELECT to_regproc(?) IS NOT NULL", datasetShard.names().code() + ".restamp_ahead")) {
                return;
            }
            String some = admission(template).render("codegen/capture/unfenced#restamp_ahead");
            String after = "{}";
            while (after != null) {
                after = session.texts(some, after).getFirst();
            }
        }
    }

    /** The next {@link #raise} runs this once it has the fences' lock. */
    void guardBy(String statement) {
        guard = "\n" + statement + "\n";
    }

    void raise(Installed installed, String then) {
        String last = guard + then;
        guard = "";
        datasetShard.stepFrom(installed, List.of(), LockMode.WRITERS, session -> {
            LockAttempt locks = installed.admitted() ? attempt : attempt.insisting();
            String restamp = installed.admitted()
                            || !CodeVersion.read(session, datasetShard.names()).isOfEarlierRelease()
                    ? ""
                    : UnnotedWrites.restamp(
                            admission(Keys.installed(session, datasetShard.names(), datasetShard.slicing())
                                    .template()));
            session.commit(
                    "SET LOCAL lock_timeout = " + locks.patience().toMillis() + ";" + restamp + statement() + last);
        });
    }

    SqlTemplate admission(SqlTemplate base) {
        return base.with(
                        "epochs",
                        Sql.list(orders.routes(), route -> route.epoch().toString()))
                .with("boot", orders.boot() == null ? "NULL" : Sql.literal(orders.boot()));
    }

    String statement() {
        MigrationOrders migration = dataset.migration();
        boolean close = migration != null
                && (migration.closeNewTables() || migration.stage() == MigrationOrders.Stage.DISCARDING);
        return admission(template)
                .with(
                        "authorities",
                        Sql.list(orders.routes(), route -> route.authority().toString()))
                .with("close", close)
                .fill("\nSELECT ${code}.raise_fences(ARRAY[${epochs}], ARRAY[${authorities}], ${boot}, ${close});");
    }

    String finish() {
        return template.with("epoch", orders.epoch()).fill("\nUPDATE ${state}.state SET epoch = ${epoch};");
    }

    String ifBehindLeastEpoch() {
        return "\n" + template.with("statement", Sql.literal(statement())).render("shard/shard#if_behind_least_epoch");
    }
}
