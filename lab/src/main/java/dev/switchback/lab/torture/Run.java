package dev.switchback.lab.torture;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.check.Violation;
import dev.switchback.lab.faults.Faults;
import dev.switchback.lab.history.Diary;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.load.Waiting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Takes every subject through its rounds at once, ends the faults, and checks what the clients saw. */
final class Run {
    private static final Duration POLL = Duration.ofMillis(100);

    private final Rig rig;
    private final Faults faults;
    private final Diary diary;
    private final ResumptionCheck patience;
    private final Tally tally = new Tally();
    private final Map<String, Layouts> holding = new ConcurrentHashMap<>();
    private volatile boolean timeUp;

    Run(Rig rig, Faults faults, Diary diary) {
        this.rig = rig;
        this.faults = faults;
        this.diary = diary;
        patience = new ResumptionCheck(faults, diary);
    }

    /** {@code notReady} names the nodes that have yet to come back. */
    Report go(FleetInfo fleet, Map<String, String> backends, Torture.Terms terms, Supplier<List<String>> notReady) {
        Plans plans = new Plans(rig, fleet.searchNodes().size(), terms.waitWhenDown());
        var setting =
                new Tour.Setting(fleet, rig, plans, new Commander(fleet, patience), patience, tally, () -> timeUp);
        try (Clients clients = new Clients(fleet, setting, backends, terms.requestsPerSecond())) {
            diary.note("the load is up, and the faults begin");
            faults.begin();
            SplittableRandom seeds = new SplittableRandom(rig.employees().seed());
            List<Thread> tours = new ArrayList<>();
            for (TortureSubject subject : clients.subjects()) {
                SplittableRandom random = seeds.split();
                tours.add(diary.inBackground(() -> unlessStuck(() -> migrate(subject, random, setting))));
            }
            long began = System.nanoTime();
            while (System.nanoTime() - began < terms.duration().toNanos()
                    && tours.stream().allMatch(Thread::isAlive)) {
                Waiting.sleep(POLL);
            }
            timeUp = true;
            faults.holdOff();
            diary.note("no more faults begin, and every migration goes on to its contract");
            while (!faults.isCalm() || tours.stream().anyMatch(Thread::isAlive)) {
                Waiting.sleep(POLL);
            }
            unlessStuck(() -> {
                patience.until(
                        "every node is ready", () -> notReady.get().stream().findFirst());
                clients.awaitService();
                clients.awaitNoTrouble();
            });
            check(clients);
            return Report.of(rig.employees().seed(), clients, faults, tally, diary);
        }
    }

    private void migrate(TortureSubject subject, SplittableRandom random, Tour.Setting setting) {
        RecordedSuspensions suspensions = new RecordedSuspensions(setting.commander(), tally, diary);
        Detours detours = new Detours(subject, random, setting);
        for (int round = 0; round == 0 || !timeUp; round++) {
            Tour tour = new Tour(subject, round, random, setting, suspensions, detours);
            try {
                tour.run();
            } finally {
                holding.put(subject.name(), TortureSubject.asInFirstRound(round, tour.holding()));
            }
        }
    }

    private void check(Clients clients) {
        try {
            clients.check(holding).forEach(diary::violated);
        } catch (RuntimeException failed) {
            diary.failed(failed);
        }
    }

    private void unlessStuck(Runnable work) {
        try {
            work.run();
        } catch (ResumptionCheck.Stuck stuck) {
            diary.violated(new Violation(Violation.Promise.PROGRESS, String.valueOf(stuck.getMessage())));
        }
    }
}
