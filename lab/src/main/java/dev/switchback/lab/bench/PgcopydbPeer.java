package dev.switchback.lab.bench;

import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.job.Steps;
import dev.switchback.lab.load.Figures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;

/** Debian's pgcopydb copies a snapshot of the flat table and builds its indexes. It carries no later write, and compares nothing. */
record PgcopydbPeer(Rig rig, DirectShards source, DirectShards target) {
    private static final String PROGRAM = "pgcopydb";

    static boolean isInstalled() {
        try {
            return new ProcessBuilder(PROGRAM, "--version")
                            .start()
                            .onExit()
                            .join()
                            .exitValue()
                    == 0;
        } catch (IOException absent) {
            return false;
        }
    }

    /** The new table falls behind, so no history is checked. */
    PeerRun run(Setup setup, Steps job) {
        setup.warmUp(job);
        job.load().mark("peer");
        long start = System.nanoTime();
        cloneTable();
        double seconds = (System.nanoTime() - start) / 1e9;
        job.load().mark("end");
        job.load().stop();
        CostFleet.require(
                target.sum("SELECT count(*) FROM employees") > rig.employees().count() / 2
                        && target.sum("SELECT count(*) FROM pg_indexes WHERE tablename = 'employees'") == 2,
                "pgcopydb left out rows or indexes");
        Figures copying = job.load().figures("peer"::equals);
        Bench.progress("  pgcopydb ended after %.2f s; %s".formatted(seconds, copying.summary()));
        return new PeerRun(seconds, copying, 0);
    }

    private void cloneTable() {
        int jobs = source.streamsForAllCores();
        long partBytes = source.sum("SELECT pg_table_size('employees')") / jobs + 1;
        // Its own restore of the schema would bring the triggers that adoption has added.
        new TableCopy(source, target, rig.employees()).createTable(false);
        List<String> line = Stream.of(
                        List.of(PROGRAM, "copy", "data"),
                        List.of(
                                "--source",
                                source.urls().getFirst(),
                                "--target",
                                target.urls().getFirst()),
                        List.of("--dir", rig.folder().resolve(PROGRAM).toString()),
                        List.of("--filters", rig.file("filters.ini", "[include-only-table]\npublic.employees\n")),
                        List.of(
                                "--table-jobs=" + jobs,
                                "--index-jobs=2",
                                "--split-tables-larger-than=" + partBytes + "B"))
                .flatMap(List::stream)
                .toList();
        try {
            Process process = new ProcessBuilder(line).redirectErrorStream(true).start();
            String log = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (process.onExit().join().exitValue() != 0) {
                throw new IllegalStateException("pgcopydb failed: " + log);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
