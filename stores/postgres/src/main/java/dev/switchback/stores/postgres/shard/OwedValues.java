package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.codegen.CodeSwap;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.capture.AttachedPartitions;
import dev.switchback.stores.postgres.jdbc.CommitMode;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.function.IntPredicate;

/** Carries the values that an amendment's swap left for later, or that came with a partition, in short transactions that hold up only their own records' writers. */
public record OwedValues(DatasetShard datasetShard) {
    static final int RECORDS_AT_ONCE = 200;

    /** The statements that hand the owed keys to the next functions, or nothing. They run under the swap's lock, after its own carrying. */
    static String takeOver(Session session, Blueprint blueprint, CodeSwap code) {
        if (!session.hasRelation(code.names().oldCode() + ".owed")) {
            return "";
        }
        SqlTemplate template = blueprint
                .template()
                .with("oldCode", code.names().oldCode())
                .with("codeName", Sql.literal(code.names().code()));
        return "\n" + template.render("shard/owed#take_over") + "\n"
                + template.render(blueprint.move() == null ? "shard/owed#in_one_database" : "shard/owed#in_a_move");
    }

    /** Within one database: whether any are left, apart from those that do not fit. */
    static boolean areDue(Session session, Names names) {
        return session.isTrue(names.template().render("shard/owed#any_due"));
    }

    /** One chunk, within one database. False if none are left, or if they must wait. */
    public boolean carrySome() {
        return carrySome(RECORDS_AT_ONCE, new long[0], CommitMode.BY_ITSELF) || carryArrivals();
    }

    /** The same in one end of a move's link. */
    public boolean carrySome(DatasetOrders orders, boolean isOld, int link, CommitMode ending) {
        long[] mirrorAt = orders.shards().stream()
                .flatMap(each -> each.routes().stream())
                .mapToLong(route -> route.authority().equals(orders.layout().id()) == isOld
                        ? 0
                        : route.epoch().value())
                .toArray();
        return pastRefusals(link, most -> carrySome(most, mirrorAt, ending));
    }

    /** Sends all that a link's new store owes of the records that it serves. The old store does that as it closes. */
    public void sendAll(int link, CommitMode ending) {
        boolean more;
        do {
            more = pastRefusals(link, most -> sendSome(link, most, ending));
        } while (more);
    }

    private boolean sendSome(int link, int most, CommitMode ending) {
        String send = datasetShard.names().template().fill("SELECT ${code}.send_owed(?, ?)");
        try (Session session = datasetShard.server().foreground()) {
            return CodeVersion.read(session, datasetShard.names()).valuesOwed()
                    && ending.of(session, () -> session.isTrue(send, link, most));
        }
    }

    /**
     * A value that the old store refuses must hold up neither the others nor a rollback. It is saved as a repair's rows are, and
     * verification names its record.
     */
    private boolean pastRefusals(int link, IntPredicate sendFirst) {
        for (int most : List.of(RECORDS_AT_ONCE, RECORDS_AT_ONCE / 10, 1)) {
            try {
                return sendFirst.test(most);
            } catch (StoreException e) {
                if (e.kind() != StoreException.Kind.REJECTED) {
                    throw e;
                }
            }
        }
        try (Session session = datasetShard.server().background()) {
            session.texts(datasetShard.names().template().render("shard/owed#give_up_first"), link);
            return true;
        }
    }

    private boolean carryArrivals() {
        try (Session session = datasetShard.server().background()) {
            return AttachedPartitions.carrySome(session, datasetShard.names(), RECORDS_AT_ONCE);
        }
    }

    private boolean carrySome(int most, long[] mirrorAt, CommitMode ending) {
        try (Session session = datasetShard.server().background()) {
            CodeVersion stamp = CodeVersion.read(session, datasetShard.names());
            if (!stamp.valuesOwed()) {
                return false;
            }
            int carried = ending.of(
                            session,
                            () -> session.query(
                                    datasetShard.names().template().render("shard/owed#carry_owed"),
                                    row -> row.getInt(1),
                                    most,
                                    mirrorAt))
                    .getFirst();
            if (carried < 0) {
                session.execute(stamp.settle(datasetShard.names()));
            }
            return carried > 0;
        }
    }
}
