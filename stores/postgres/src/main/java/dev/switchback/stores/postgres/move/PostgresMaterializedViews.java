package dev.switchback.stores.postgres.move;

import dev.switchback.stores.api.MaterializedViews;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** Runs move_refreshes.sql. */
record PostgresMaterializedViews(DatasetShard datasetShard, boolean isOld) implements MaterializedViews {
    private static final String QUERIES = "move/move_refreshes#";

    @Override
    public List<Age> ages() {
        String move = datasetShard.names().move();
        try (Session session = datasetShard.server().foreground()) {
            if (!isOld && !session.isTrue("SELECT built FROM " + move + ".move")) {
                return List.of();
            }
            session.execute(query("count"));
            return session.records(query("ages"), Age.class);
        }
    }

    @Override
    public void catchUpWith(Age other) {
        try (Session session = datasetShard.server().background()) {
            session.begin("").texts(query("lock"), other.name()).forEach(session::execute);
            session.records(query("ages"), Age.class).stream()
                    .filter(own -> own.name().equals(other.name()) && own.isBehind(other))
                    .forEach(own -> refresh(session, own, other));
            session.commit("");
        }
    }

    private void refresh(Session session, Age own, Age other) {
        boolean concurrently = other.filled() && session.isTrue(query("may_refresh_concurrently"), own.name());
        session.execute(query("as_plain_sql") + "; REFRESH MATERIALIZED VIEW " + (concurrently ? "CONCURRENTLY " : "")
                + own.name() + (other.filled() ? "" : " WITH NO DATA"));
        session.texts(
                query("note"), Math.max(own.ofOld(), other.ofOld()), Math.max(own.ofNew(), other.ofNew()), own.name());
    }

    private String query(String name) {
        SqlTemplate template = datasetShard.names().template().with("isOld", isOld);
        return template.with("views", template.render(QUERIES + "views")).render(QUERIES + name);
    }
}
