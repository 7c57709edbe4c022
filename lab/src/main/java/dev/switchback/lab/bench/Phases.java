package dev.switchback.lab.bench;

import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.load.Waiting;
import dev.switchback.protocol.ApiClient;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Follows migrations that someone else commands, by their status. */
final class Phases {
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final ApiClient controllers;
    private final List<String> migrations;
    private final Map<String, Layouts> whole = new HashMap<>();
    private volatile boolean givenUp;

    Phases(ApiClient controllers, List<String> migrations) {
        this.controllers = controllers;
        this.migrations = migrations;
    }

    /** Returns once all of them have been in such a phase for that long. */
    void await(Duration time, Predicate<Phase> wanted) {
        long since = System.nanoTime();
        while (!givenUp) {
            if (!migrations.stream().allMatch(migration -> isIn(migration, wanted))) {
                since = System.nanoTime();
            } else if (System.nanoTime() - since >= time.toNanos()) {
                return;
            }
            Waiting.sleep(POLL);
        }
    }

    void sleep(Duration time) {
        long since = System.nanoTime();
        while (!givenUp && System.nanoTime() - since < time.toNanos()) {
            Waiting.sleep(POLL);
        }
    }

    /** Ends every wait, now and later. Any thread may call it. */
    void giveUp() {
        givenUp = true;
    }

    /** The layouts that should have every record. */
    Layouts wholeLayouts(String migration) {
        isIn(migration, _ -> true);
        return whole.getOrDefault(migration, Layouts.OLD);
    }

    private boolean isIn(String migration, Predicate<Phase> wanted) {
        try {
            Phase phase = controllers
                    .get(ClusterStatus.PATH + "/" + migration, MigrationStatus.class, TIMEOUT)
                    .phase();
            whole.put(migration, wholeIn(phase));
            return wanted.test(phase);
        } catch (ProblemException e) {
            if (e.problem().status() != 404 && e.problem().status() < 503) {
                throw e;
            }
            return false;
        }
    }

    private static Layouts wholeIn(Phase phase) {
        return switch (phase) {
            case VERIFIED, CUTOVER, CANARY, WINDOW -> Layouts.BOTH;
            case CONTRACT, CONTRACTED -> Layouts.NEW;
            default -> Layouts.OLD;
        };
    }
}
