package dev.switchback.lab.job;

import dev.switchback.lab.data.Resources;
import dev.switchback.lab.load.SqlLoad;

/** The split of Quillmark's employees, under load by plain SQL on the shards. */
public final class SqlJob extends Steps {
    private SqlJob(Rig rig, Operator operator) {
        super(
                rig,
                operator,
                SqlLoad.paused(rig.fleet(), rig.employees()),
                Resources.example("quillmark/" + Job.MIGRATION + ".yaml"));
    }

    public static SqlJob adopt(Rig rig) {
        return new SqlJob(rig, Job.adoptEmployees(rig));
    }

    /** For a peer, which needs nothing of Switchback's on the table. */
    public static SqlJob unadopted(Rig rig) {
        return new SqlJob(rig, rig.operator());
    }
}
