package dev.switchback.lab.torture;

import dev.switchback.lab.data.DirectShards;

/**
 * A change to a table that touches no row.
 *
 * @param statement safe to repeat
 * @param probe gives 1 on a shard that has the change
 */
record TableChange(Kind kind, String statement, String probe) {
    enum Kind {
        DEFAULT,
        INDEX,
        GRANT
    }

    /** {@code number} is one that the table has not had yet. */
    static TableChange of(Kind kind, TortureSubject.Table table, DirectShards now, long number) {
        return switch (kind) {
            case DEFAULT ->
                new TableChange(
                        kind,
                        "ALTER TABLE %s ALTER %s SET DEFAULT 'default %d'"
                                .formatted(table.name(), table.textColumn(), number),
                        """
                        SELECT count(*) FROM pg_attrdef
                        WHERE adrelid = '%s'::regclass AND pg_get_expr(adbin, adrelid) ~ '^''default %d''::(text|character varying)$'""".formatted(table.name(), number));
            case INDEX ->
                new TableChange(
                        kind,
                        "CREATE INDEX IF NOT EXISTS %2$s_%1$d ON %2$s (%3$s)"
                                .formatted(number, table.name(), table.textColumn()),
                        "SELECT count(*) FROM pg_indexes WHERE indexname = '%s_%d'".formatted(table.name(), number));
            case GRANT -> {
                String granted = "has_table_privilege('public', '%s', 'SELECT')".formatted(table.name());
                yield now.sum("SELECT " + granted + "::int") == 0
                        ? new TableChange(
                                kind, "GRANT SELECT ON " + table.name() + " TO PUBLIC", "SELECT " + granted + "::int")
                        : new TableChange(
                                kind,
                                "REVOKE SELECT ON " + table.name() + " FROM PUBLIC",
                                "SELECT (NOT " + granted + ")::int");
            }
        };
    }

    boolean isOnAll(DirectShards shards) {
        return shards.sum(probe) == shards.count();
    }
}
