package dev.switchback.lab.torture;

import dev.switchback.cli.files.IndexPlanFile;
import dev.switchback.cli.files.PlanFile;
import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.check.ContractGates;
import dev.switchback.lab.check.UnaidedRound;
import dev.switchback.lab.check.Violation;
import dev.switchback.lab.faults.Faults;
import dev.switchback.lab.history.OperatorCall;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.load.Waiting;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.orders.Throttle;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One round of a subject: a migration that goes forward and back at random, and at last is contracted. */
final class Tour {
    private static final Duration WINDOW = Duration.ofSeconds(2);

    /** Slow enough that writes and faults meet the copy and verification. */
    private static final Throttle PACE = new Throttle(0, 2000);

    private static final int SERVED_BETWEEN_STEPS = 20;

    /** What all rounds of all subjects share. */
    record Setting(
            FleetInfo fleet,
            Rig rig,
            Plans plans,
            Commander commander,
            ResumptionCheck patience,
            Tally tally,
            BooleanSupplier isTimeUp) {}

    final int round;
    final String name;
    final Pilot pilot;

    private final TortureSubject subject;
    private final SplittableRandom random;
    private final Setting setting;
    private final Faults faults;
    private final RecordedSuspensions suspensions;
    private final Detours detours;

    private int triesToGiveUp;

    Tour(
            TortureSubject subject,
            int round,
            SplittableRandom random,
            Setting setting,
            RecordedSuspensions suspensions,
            Detours detours) {
        this.suspensions = suspensions;
        this.detours = detours;
        this.subject = subject;
        this.round = round;
        this.random = random;
        this.setting = setting;
        faults = setting.patience().faults();
        name = subject.name() + "-" + round;
        pilot = new Pilot(name, setting, suspensions, this::tryGate);
    }

    void run() {
        try {
            migrate();
        } finally {
            accepted("start").forEach(start -> subject.started(name, start.epoch()));
        }
    }

    /** The layout that must hold every record now, even if the round has got stuck. */
    Layouts holding() {
        return accepted("contract").isEmpty() ? Layouts.OLD : Layouts.NEW;
    }

    private List<OperatorCall> accepted(String verb) {
        return pilot.calls().stream()
                .filter(call -> call.accepted() && call.verb().equals(verb))
                .toList();
    }

    private void migrate() {
        subject.take(this::start);
        // Even the shortest run goes forward and back once.
        subject.take(this::cutOver);
        subject.take(this::rollBack);
        subject.take(() -> detours.takeNext(this));
        for (int steps = random.nextInt(2, 9); steps > 0 && !setting.isTimeUp().getAsBoolean(); steps--) {
            subject.take(this::wander);
            subject.take(() -> detours.takeNext(this));
        }
        MigrationStatus beforeContract = setting.commander().status(name);
        subject.take(this::contract);
        // The window is promised only while a majority of the controllers' clocks are right.
        Duration window = faults.keepsMostClocksRight() ? WINDOW : Duration.ZERO;
        ContractGates.check(pilot.calls(), window, wasUnaidedRoundApproved(beforeContract))
                .forEach(setting.patience().diary()::violated);
    }

    private boolean wasUnaidedRoundApproved(MigrationStatus status) {
        var index = status.index();
        Commander log = setting.commander();
        return index != null
                && concreteIndex(status)
                        .anyMatch(layout ->
                                UnaidedRound.wasApproved(log.history(name), log.history(index.name()), layout));
    }

    /** Of the layout that this migration adds to an index. */
    private Stream<String> concreteIndex(MigrationStatus status) {
        return Stream.ofNullable(status.index())
                .flatMap(index -> index.layouts().stream())
                .filter(layout -> layout.name().equals(name))
                .map(layout -> layout.concreteIndex());
    }

    private void wander() {
        switch (random.nextInt(15)) {
            case 0, 1, 2 -> cutOver();
            case 3, 4 -> rollBack();
            case 5, 6 -> overtake();
            case 7 -> verify();
            case 8 -> startAfresh(true, false);
            case 9 ->
                startAfresh(random.nextInt(4) == 0 && !(subject instanceof TortureSubject.Move), subject.hasOwnStore());
            default -> detours.loseDisk(this);
        }
    }

    private void start() {
        if (random.nextInt(4) == 0) {
            pilot.reach(startCommand(true), _ -> true);
            if (pilot.attempt(new Command.Cutover(name, 100))) {
                setting.patience()
                        .diary()
                        .violated(new Violation(Violation.Promise.P4, name + " was cut over before its copy"));
            }
            step(new Command.Resume(name), Pilot::isVerified, Layouts.BOTH);
        } else if (random.nextInt(6) == 0) {
            pilot.reach(startCommand(false), _ -> true);
            Waiting.sleep(Duration.ofMillis(random.nextInt(2000)));
            startAfresh(true, false);
        } else {
            step(startCommand(false), Pilot::isVerified, Layouts.BOTH);
        }
    }

    void cutOver() {
        int percent = percent();
        step(
                new Command.Cutover(name, percent),
                status -> status.phase() != Phase.CUTOVER && status.slicesCutOver() * 100 >= status.slices() * percent,
                Layouts.BOTH);
    }

    void rollBack() {
        step(
                rollback(false, false),
                status -> status.phase() != Phase.ROLLBACK && status.slicesCutOver() == 0,
                Layouts.BOTH);
    }

    /** A rollback that meets a cutover under way. */
    private void overtake() {
        pilot.attempt(new Command.Cutover(name, percent()));
        Waiting.sleep(Duration.ofMillis(random.nextInt(1 << random.nextInt(9))));
        rollBack();
    }

    void verify() {
        verifyBy(new Command.Verify(name));
    }

    void verifyBy(Command command) {
        step(command, Pilot::isVerified, Layouts.BOTH);
        pilot.noteOldStoreWhole();
    }

    /** Gives runs of the old servers that have lasted through a whole verification, so the new store has vouched for them. */
    long trustedRuns(TortureSubject.Move move) {
        long before;
        do {
            before = oldRuns(move);
            verify();
        } while (oldRuns(move) != before);
        return before;
    }

    private long oldRuns(TortureSubject.Move move) {
        return setting.patience().get("the old store of " + name + " answers", () -> move.oldRuns(round));
    }

    /** An empty new store cannot vouch for an old server that another fault has restarted, so the operator must. */
    void vouchIfAsked(TortureSubject.Move move, long trustedRuns) {
        if (!Pilot.isVerified(pilot.reach(
                new Command.Verify(name),
                status -> Pilot.isVerified(status)
                        || status.blockers().stream()
                                .anyMatch(blocker -> blocker.code().equals(Pilot.RESTARTED))))) {
            if (oldRuns(move) == trustedRuns) {
                throw new IllegalStateException(name + " shows old_store_restarted, and no old server has restarted");
            }
            setting.tally().count("vouch");
            setting.patience()
                    .diary()
                    .note(name + ": an old server restarted beside the empty new store, so the operator vouches");
            startAfresh(false, true);
        }
    }

    void startAfresh(boolean all, boolean detach) {
        boolean removing = all || !detach;
        step(rollback(removing, detach), in(removing ? Phase.ROLLED_BACK : Phase.DETACHED), Layouts.OLD);
        start();
    }

    /** While the old server is down, and may come back on an old disk. */
    void tryToRemove(Set<String> refusals) {
        pilot.expectRefused(rollback(true, triesToGiveUp++ % 2 == 0), refusals);
    }

    /** While the old server is on an old disk, and the new store may have the only copy of some writes. */
    void tryToGiveUpNewStore(Set<String> refusals) {
        boolean all = triesToGiveUp++ % 2 == 0;
        pilot.expectRefused(rollback(all, !all), refusals);
    }

    /** The last handoff may still be under way. */
    void handOverAtRandom() {
        for (int steps = random.nextInt(1, 4); steps > 0; steps--) {
            (random.nextBoolean() ? (Runnable) this::cutOver : (Runnable) this::rollBack).run();
        }
        if (random.nextBoolean()) {
            pilot.attempt(random.nextBoolean() ? new Command.Cutover(name, percent()) : rollback(false, false));
        }
    }

    /** Each gate is tried too early first. Whether a contract that is accepted had them behind it is checked afterwards. */
    private void contract() {
        if (random.nextInt(4) == 0) {
            rollBack();
            faults.strandRouter();
        }
        Command contract = new Command.Contract(name);
        List<Runnable> gates = List.of(
                () -> pilot.reach(new Command.Cutover(name, 100), in(Phase.WINDOW)),
                () -> {
                    pilot.attempt(new Command.Approve(name));
                },
                () -> pilot.reach(new Command.Verify(name), Pilot::isVerified),
                () -> pilot.reach(new Command.Approve(name), _ -> true));
        for (Runnable gate : gates) {
            if (pilot.attempt(contract)) {
                break;
            }
            gate.run();
        }
        step(contract, in(Phase.CONTRACTED), Layouts.NEW);
        detours.checkAfterContract(this);
    }

    /** Afterwards its clients must be served, and the layouts must hold what they were told. */
    private void step(Command command, Predicate<MigrationStatus> goal, Layouts layouts) {
        MigrationStatus status = pilot.reach(command, goal);
        long enough = subject.served() + SERVED_BETWEEN_STEPS;
        Waiting.sleep(Duration.ofMillis(random.nextInt(1000)));
        setting.patience()
                .until(
                        "the clients of " + name + " are served",
                        () -> ResumptionCheck.unless(subject.served() >= enough, "too few are"));
        setting.patience()
                .retry(
                        "the layouts of " + name + " can be read",
                        () -> subject.checkpoint(round, layouts, status, suspensions));
    }

    private void tryGate(MigrationStatus status) {
        var index = status.index();
        if (index == null) {
            suspensions.tryGate(name, name, RecordedSuspensions.ANY_LAYOUT);
        } else {
            concreteIndex(status).forEach(layout -> suspensions.tryGate(name, index.name(), layout));
        }
    }

    private Command startCommand(boolean paused) {
        String text = subject.plan(round)
                .replaceFirst("migration: .*", "migration: " + name)
                .replaceFirst("reversible_for: .*", "reversible_for: " + WINDOW.toSeconds() + "s");
        return switch (setting.plans().read(name, text, subject.hasOwnStore())) {
            case PlanFile tables -> new Command.Start(tables.plan(), PACE, paused, null);
            case IndexPlanFile index -> new Command.StartIndex(index.plan(), PACE, paused, null);
        };
    }

    private Command.Rollback rollback(boolean all, boolean detach) {
        return new Command.Rollback(name, all, false, false, detach, false);
    }

    private int percent() {
        return random.nextBoolean() ? 100 : subject.canary(round, random);
    }

    private static Predicate<MigrationStatus> in(Phase phase) {
        return status -> status.phase() == phase;
    }
}
