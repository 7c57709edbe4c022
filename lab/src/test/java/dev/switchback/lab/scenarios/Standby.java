package dev.switchback.lab.scenarios;

import dev.switchback.lab.data.DirectShards;
import java.util.List;

/** Makes one of a fleet's servers a streaming standby of another, and promotes it. */
record Standby(Cluster cluster, String name, String primary) {
    /** Whatever the server held is lost. */
    static Standby of(Cluster cluster, String name, String primary) {
        Standby standby = copied(cluster, name, primary);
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

    /** An asynchronous one that gets nothing more from now on. */
    static Standby cutOffFrom(Cluster cluster, String name, String primary) {
        Standby standby = copied(cluster, name, primary);
        try (SqlSession session = new SqlSession(standby.superuser(name), 0)) {
            session.run("ALTER SYSTEM SET primary_conninfo = ''");
            session.run("SELECT pg_reload_conf()");
            Scenario.await(
                    name + " is cut off",
                    () -> session.texts("SELECT pid FROM pg_stat_wal_receiver").isEmpty());
        }
        return standby;
    }

    /** An asynchronous one. */
    static Standby copied(Cluster cluster, String name, String primary) {
        Standby standby = new Standby(cluster, name, primary);
        String programs;
        try (SqlSession session = new SqlSession(standby.superuser(primary), 0)) {
            programs = session.text("SELECT setting FROM pg_config WHERE name = 'BINDIR'");
        }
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
        return standby;
    }

    void promote() {
        try (SqlSession session = new SqlSession(superuser(name), 0)) {
            session.run("SELECT pg_promote()");
        }
    }

    /** Only the first shard of each store takes part. */
    private DirectShards superuser(String server) {
        return cluster.asSuperuser(server.replaceFirst("-0$", ""));
    }
}
