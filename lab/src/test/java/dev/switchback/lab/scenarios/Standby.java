package dev.switchback.lab.scenarios;

import dev.switchback.lab.data.Shards;
import java.util.List;

/** Makes one of a fleet's servers a synchronous streaming standby of another, and promotes it. */
record Standby(Cluster cluster, String name, String primary) {
    /** Whatever the server held is lost. */
    static Standby of(Cluster cluster, String name, String primary, String programs) {
        Standby standby = new Standby(cluster, name, primary);
        String disk = cluster.disk(name);
        Cluster.output(List.of("rm", "-r", disk));
        Cluster.output(List.of(
                programs + "/pg_basebackup",
                "--dbname=" + standby.superuser(primary).urls().getFirst(),
                "--pgdata=" + disk,
                "--write-recovery-conf",
                "--checkpoint=fast",
                "--no-sync"));
        Cluster.output(List.of("chown", "-R", "--reference=" + cluster.disk(primary), disk));
        cluster.restartWhatIsDown();
        try (SqlSession session = new SqlSession(standby.superuser(primary), 0)) {
            session.run("ALTER SYSTEM SET synchronous_standby_names = '*'");
            session.run("SELECT pg_reload_conf()");
            Scenario.await(
                    name + " is synchronous",
                    () -> session.texts("SELECT sync_state FROM pg_stat_replication")
                            .contains("sync"));
        }
        return standby;
    }

    void promote() {
        try (SqlSession session = new SqlSession(superuser(name), 0)) {
            session.run("SELECT pg_promote()");
        }
    }

    /** Only the first shard of each store takes part. */
    private Shards superuser(String server) {
        return cluster.asSuperuser(server.replaceFirst("-0$", ""));
    }
}
