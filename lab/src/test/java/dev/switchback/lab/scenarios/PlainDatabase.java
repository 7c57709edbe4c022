package dev.switchback.lab.scenarios;

import dev.switchback.lab.data.DirectShards;
import java.util.List;

/** A database on the old store's server that Switchback knows nothing of, to show what PostgreSQL itself does. */
record PlainDatabase(Cluster cluster, DirectShards shards) implements AutoCloseable {

    static PlainDatabase beside(Cluster cluster) {
        DirectShards old = cluster.shards(Side.OLD.store);
        try (SqlSession session = new SqlSession(old, 0)) {
            cluster.asSuperuser(Side.OLD.store)
                    .execute("CREATE DATABASE plain OWNER " + session.text("SELECT current_user"));
        }
        DirectShards plain = new DirectShards(List.of(old.urls().getFirst().replaceFirst("/[^/]*$", "/plain")));
        // As in a cluster that has been emptied.
        plain.execute("DROP SCHEMA public; CREATE SCHEMA public");
        return new PlainDatabase(cluster, plain);
    }

    /** As pg_dump prints it. */
    List<String> schemaOf(DirectShards database) {
        String dump = Cluster.output(List.of(
                cluster.programs() + "/pg_dump",
                "--schema-only",
                database.urls().getFirst()));
        return dump.lines()
                .filter(line -> !line.isBlank() && !line.matches("(--|\\\\(un)?restrict ).*"))
                .toList();
    }

    @Override
    public void close() {
        cluster.asSuperuser(Side.OLD.store).execute("DROP DATABASE IF EXISTS plain WITH (FORCE)");
    }
}
