package dev.switchback.stores.postgres.sql;

/**
 * Where a dataset's things are on a shard.
 *
 * @param state the schema of our tables, which lasts from adoption to release
 * @param code the schema of our generated functions, which is replaced whenever the layouts change
 */
public record Names(String dataset, String state, String code) {
    public static final int SHELF_LOCK = 0x53574210;

    private static final int BUILD_LOCKS = 0x53574203;
    private static final int WRITER_LOCKS = 0x53574221;
    private static final int WARMING_LOCKS = 0x53574212;
    private static final int SLOT_LOCKS = 0x53574211;
    private static final int FIRST_LINK_LOCK = 0x53580000;
    private static final int FIRST_PERMIT_LOCK = 0x53600000;
    private static final int FIRST_DEPOSIT_LOCK = 0x53780000;

    public static Names of(String dataset) {
        return new Names(dataset, Sql.identifier("switchback_" + dataset), Sql.identifier("switchbackfn_" + dataset));
    }

    /** Where the generated functions are while a step replaces them. */
    public String oldCode() {
        return Sql.identifier("switchbackold_" + dataset);
    }

    /** Where they are from then until they are dropped. */
    public String spentCode() {
        return Sql.identifier("switchbackex_" + dataset);
    }

    /** The schema of a move's tables. */
    public String move() {
        return Sql.identifier("switchbackmv_" + dataset);
    }

    /** The schema of the functions that applications' sessions call. */
    public String sql() {
        return Sql.identifier("switchbacksql_" + dataset);
    }

    /** What the schema of the port's gate is called as it is dropped. Until then its name has a suffix that changes. */
    public String gate() {
        return Sql.identifier("switchbackgate_" + dataset);
    }

    /** The schema of what keeps an old database closed once all of it has moved. */
    public String closed() {
        return Sql.identifier("switchbackclosed_" + dataset);
    }

    /** Where a table waits to take an old one's name. It is not quoted. */
    public String staging() {
        return "switchbacknew_" + dataset;
    }

    /** The schema of what feeds search indexes. */
    public String feed() {
        return Sql.identifier("switchbackix_" + dataset);
    }

    /** As a literal, the name of a setting of this dataset's own. */
    public String setting(String purpose) {
        return Sql.literal("switchback." + purpose + "_" + lockNumber());
    }

    int lockNumber() {
        return dataset.hashCode() & Integer.MAX_VALUE;
    }

    public SqlTemplate template() {
        int lock = lockNumber();
        SqlTemplate gate = new SqlTemplate().with("gatePrefix", Sql.literal("switchbackgate_" + dataset + "_"));
        return gate.with("gates", gate.render("codegen/capture/gate#schemas"))
                .with("gateName", Sql.literal(gate()))
                .with("gateLock", DatasetLock.GATE.key(this))
                .with("writerLocks", WRITER_LOCKS)
                .with("state", state)
                .with("stateName", Sql.literal(state))
                .with("code", code)
                .with("codeName", Sql.literal(code))
                .with("oldCode", oldCode())
                .with("oldCodeName", Sql.literal(oldCode()))
                .with("move", move())
                .with("feed", feed())
                .with("feedName", Sql.literal(feed()))
                .with("moveName", Sql.literal(move()))
                .with("sql", sql())
                .with("sqlName", Sql.literal(sql()))
                .with("buildLock", BUILD_LOCKS + ", " + lock)
                .with("slotLocks", SLOT_LOCKS)
                .with("warmingLocks", WARMING_LOCKS)
                .with("permitLocks", ((long) lock << 32) + FIRST_PERMIT_LOCK)
                .with("depositLocks", ((long) lock << 32) + FIRST_DEPOSIT_LOCK)
                .with("linkLocks", ((long) lock << 32) + FIRST_LINK_LOCK)
                .with("wrapped", Sql.literal("switchback.wrapped_" + lock))
                .with("fenceLock", DatasetLock.FENCE.key(this))
                .with("carrierLock", DatasetLock.CARRIER.key(this))
                .with("unwrappedLock", DatasetLock.UNWRAPPED.key(this))
                .with("structureLock", DatasetLock.STRUCTURE.key(this))
                .with("holdLock", DatasetLock.HOLD.key(this))
                .with("shareStructure", DatasetLock.STRUCTURE.statement(this, true))
                .with("lockStructure", DatasetLock.STRUCTURE.statement(this, false))
                .with("shareCarrier", DatasetLock.CARRIER.statement(this, true))
                .with("lockCarrier", DatasetLock.CARRIER.statement(this, false))
                .with("lockFence", DatasetLock.FENCE.statement(this, false))
                .with("underWay", Sql.literal("switchback.under_way_" + lock))
                .with("lastNote", Sql.literal("switchback.last_note_" + lock))
                .with("parking", Sql.literal("switchback.parking_" + lock))
                .with("updated", Sql.literal("switchback.updated_" + lock))
                .with("oldOnlyGiven", Sql.literal("switchback.old_only_given_" + lock));
    }
}
