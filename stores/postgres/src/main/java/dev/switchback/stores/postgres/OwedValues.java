package dev.switchback.stores.postgres;

/** Carries the values that an amendment's swap left for later, in short transactions that hold up only their own records' writers. */
record OwedValues(Site site) {
    static final int RECORDS_AT_ONCE = 200;

    /** The statements that hand the owed keys to the next functions, or nothing. They run under the swap's lock, after its own carrying. */
    static String takeOver(Session session, Blueprint blueprint, CodeSwap code) {
        if (!session.hasRelation(code.oldCode() + ".owed")) {
            return "";
        }
        Scope scope = blueprint
                .scope()
                .with("oldCode", code.oldCode())
                .with("codeName", Sql.literal(code.names().code()));
        return "\n" + scope.render("owed#take_over") + "\n"
                + scope.render(blueprint.move() == null ? "owed#in_one_database" : "owed#in_a_move");
    }

    /** One chunk. False if none are left, or if they must wait. */
    boolean carrySome() {
        try (Session session = site.server().background()) {
            Stamp stamp = Stamp.read(session, site.names());
            if (!stamp.valuesOwed()) {
                return false;
            }
            int carried = session.query(
                            site.names().scope().render("owed#carry_owed"), row -> row.getInt(1), RECORDS_AT_ONCE)
                    .getFirst();
            if (carried < 0) {
                session.execute(stamp.settle(site.names()));
            }
            return carried > 0;
        }
    }
}
