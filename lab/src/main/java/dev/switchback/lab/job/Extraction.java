package dev.switchback.lab.job;

import dev.switchback.lab.data.LeaveTables;
import dev.switchback.lab.data.Resources;
import dev.switchback.lab.history.LeaveRow;
import dev.switchback.lab.load.LeaveLoad;
import java.util.List;

/** The move of Quillmark's leave requests to a service of their own, under load through the routers' service route. */
public final class Extraction extends Steps {
    private final LeaveLoad load;
    private final Applications applications;

    private Extraction(Rig rig, Operator operator, LeaveLoad load, Applications applications) {
        super(rig, operator, load, Resources.example("quillmark/extract-leave.yaml"));
        this.load = load;
        this.applications = applications;
    }

    /** Loads and adopts the requests, and routes them to the two programs. The load is paused until {@link #warmUp}. */
    public static Extraction adopt(Rig rig, int employees, int requests) {
        List<LeaveRow> seeded = LeaveTables.load(rig.shards(), employees, requests);
        Operator operator = new Operator(rig.fleetFolder());
        operator.run(
                "adopt", rig.file("leave-dataset.yaml", Resources.example("quillmark/leave-dataset.yaml")), "--wait");
        Applications applications = Applications.start(rig.fleet(), rig.folder());
        try {
            operator.run("route", rig.file("leave-route.yaml", applications.routeFile()), "--wait");
            LeaveLoad load =
                    LeaveLoad.start(rig.fleet(), seeded, rig.employees().seed(), 0);
            return new Extraction(rig, operator, load, applications);
        } catch (RuntimeException failed) {
            applications.close();
            throw failed;
        }
    }

    @Override
    public LeaveLoad load() {
        return load;
    }

    public Applications applications() {
        return applications;
    }

    @Override
    public void close() {
        try (applications) {
            super.close();
        }
    }
}
