package dev.switchback.stores.postgres.codegen.capture;

import dev.switchback.stores.postgres.sql.SqlTemplate;

/** Fills in late_posts.sql, for a move's outbox or an index's. */
public final class LatePosts {
    private LatePosts() {}

    /**
     * Adds {@code latePosts}, which makes the table, and the conditions {@code manySoFar} and {@code inSavepoint}.
     *
     * @param versionRow the name under which {@code inSavepoint} finds a version row that has just been written
     */
    public static SqlTemplate added(SqlTemplate template, String schema, String outboxSchema, String versionRow) {
        SqlTemplate own = new SqlTemplate()
                .with("schema", schema)
                .with("outbox", outboxSchema + ".outbox")
                .with("row", versionRow);
        return template.with("latePosts", own.render("codegen/capture/late_posts#table"))
                .with("manySoFar", own.render("codegen/capture/late_posts#many_so_far"))
                .with("inSavepoint", own.render("codegen/capture/late_posts#in_savepoint"));
    }
}
