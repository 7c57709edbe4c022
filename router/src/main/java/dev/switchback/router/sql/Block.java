package dev.switchback.router.sql;

/**
 * The transaction block that the client believes itself in. A server hears of it only with its first statement.
 *
 * @param modes as its BEGIN gave them
 * @param hasFailed the port refused that first statement, so no server knows that the block has failed
 */
record Block(boolean isOpen, String modes, boolean hasFailed) {
    static final Block NONE = new Block(false, "", false);
    static final Block FAILED = new Block(true, "", true);

    Block begun(String moreModes) {
        return new Block(true, moreModes.isEmpty() ? modes : moreModes, false);
    }

    String beginSql() {
        return modes.isEmpty() ? "BEGIN" : "BEGIN " + modes;
    }
}
