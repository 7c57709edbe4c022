package dev.switchback.lab.torture;

import dev.switchback.lab.check.Violation;
import dev.switchback.lab.history.Diary;
import dev.switchback.lab.history.OperatorCall;
import dev.switchback.lab.job.Operator;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.orders.MigrationOrders;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Takes one migration to the phase that is asked for, whatever fails meanwhile, by doing what its blockers say. */
final class Pilot {
    static final String RESTARTED = "old_store_restarted";

    private static final String STATEMENT = "--old-store-lost-nothing";
    private static final String SCHEMA_CHANGED = "schema_changed";
    private static final Set<Phase> AT_REST_WHEN_VERIFIED = Set.of(Phase.VERIFIED, Phase.CANARY, Phase.WINDOW);
    private static final Set<Phase> HANDING_OVER = Set.of(Phase.CUTOVER, Phase.ROLLBACK, Phase.CONTRACT);
    private static final Set<String> UNVERIFIED = Set.of("verdict_void", "not_verified");
    private static final Set<String> UNFINISHED = Set.of(
            "mirror_unavailable",
            "index_behind",
            "intent_unreported",
            "not_verified_since_cutover",
            "step_failed",
            "schema_lost",
            RESTARTED,
            SCHEMA_CHANGED,
            "suspended");
    private static final Set<String> WRONG_DATA = Set.of("differences", "misfits");

    final String migration;

    private final Commander commander;
    private final ResumptionCheck patience;
    private final Diary diary;
    private final Tally tally;
    private final RecordedSuspensions suspensions;
    private final Consumer<MigrationStatus> whileSuspended;
    private final List<OperatorCall> calls = new ArrayList<>();
    private String lastRefusal = "";
    private boolean accepted;
    private boolean oldStoreMayLackWrites;
    private Runnable carryByHand = () -> {};

    Pilot(
            String migration,
            Tour.Setting setting,
            RecordedSuspensions suspensions,
            Consumer<MigrationStatus> whileSuspended) {
        this.migration = migration;
        this.suspensions = suspensions;
        this.whileSuspended = whileSuspended;
        commander = setting.commander();
        patience = setting.patience();
        tally = setting.tally();
        diary = patience.diary();
    }

    /** Gives the command once, and says whether it was accepted. */
    boolean attempt(Command command) {
        List<String> words = words(command);
        long sent = System.nanoTime();
        Commander.Answer answer = commander.give(command);
        long done = System.nanoTime();
        return switch (answer) {
            case Commander.Accepted(var reply) -> {
                long epoch = command instanceof Command.Contract
                        ? leastConfirmedEpoch()
                        : reply.epoch().value();
                calls.add(new OperatorCall(words, sent, done, 0, reply.message(), epoch));
                lastRefusal = "";
                if (reply.changed()) {
                    tally.count(words.getFirst());
                    diary.note(migration + ": " + String.join(" ", words) + ", at epoch " + reply.epoch());
                }
                yield true;
            }
            case Commander.Refused(var problem) -> {
                calls.add(new OperatorCall(words, sent, done, Operator.REFUSED, problem.detail(), 0));
                if (!problem.detail().equals(lastRefusal)) {
                    diary.note(migration + ": " + words.getFirst() + " refused, " + problem.code() + " "
                            + codes(problem.blockers()));
                }
                lastRefusal = problem.detail();
                yield false;
            }
        };
    }

    /** Gives the command until it is accepted and the status is as wanted. */
    MigrationStatus reach(Command command, Predicate<MigrationStatus> goal) {
        accepted = false;
        List<MigrationStatus> reached = new ArrayList<>();
        patience.until(migration + " has done " + String.join(" ", words(command)), () -> {
            accepted = accepted || attempt(command);
            if (!accepted && words(command).getFirst().equals("start")) {
                return Optional.of(lastRefusal);
            }
            MigrationStatus status = suspensions.status(migration);
            if (accepted && goal.test(status)) {
                reached.add(status);
                return Optional.empty();
            }
            mend(command, status);
            return Optional.of("%s%s, blockers %s, waiting %s %s"
                    .formatted(
                            status.phase(),
                            status.busy() ? ", busy" : "",
                            status.blockers(),
                            status.waiting(),
                            lastRefusal));
        });
        return reached.getFirst();
    }

    /**
     * The controllers must come to refuse it with one of these codes, and then do so in earnest. It is not given sooner,
     * because they cannot refuse a detach for a failure that they have not heard of.
     */
    void expectRefused(Command.Rollback detach, Set<String> refusals) {
        String command = String.join(" ", words(detach));
        patience.until(migration + " refuses " + command + " with one of " + refusals, () -> {
            Optional<String> code = commander.wouldRefuse(detach);
            return ResumptionCheck.unless(
                    code.filter(refusals::contains).isPresent(), "a dry run gives " + code.orElse("no refusal"));
        });
        if (attempt(detach) || (lastRefusal.contains(STATEMENT) && vouchIfTrue(detach))) {
            diary.violated(new Violation(
                    Violation.Promise.P1, migration + " took " + command + " while its old store was in doubt"));
        }
    }

    void noteOldDisk() {
        oldStoreMayLackWrites = true;
    }

    /** Only a verification shows it. */
    void noteOldStoreWhole() {
        oldStoreMayLackWrites = false;
    }

    /** For a change to the tables that {@code amend} will not carry. */
    void carryByHandIfRefused(Runnable makeOnBothSides) {
        carryByHand = makeOnBothSides;
    }

    boolean isSuspended() {
        return RecordedSuspensions.isInForce(suspensions.status(migration));
    }

    List<OperatorCall> calls() {
        return List.copyOf(calls);
    }

    static boolean isVerified(MigrationStatus status) {
        return !status.busy()
                && AT_REST_WHEN_VERIFIED.contains(status.phase())
                && codes(status.blockers()).stream()
                        .noneMatch(code ->
                                UNVERIFIED.contains(code) || WRONG_DATA.contains(code) || UNFINISHED.contains(code));
    }

    private void mend(Command command, MigrationStatus status) {
        Set<String> codes = codes(status.blockers());
        if (command instanceof Command.Rollback rollback
                && (rollback.detach() || rollback.all())
                && (codes.contains(RESTARTED) || lastRefusal.contains(STATEMENT))) {
            accepted = vouchIfTrue(rollback);
        } else if (RecordedSuspensions.isInForce(status)) {
            // It gets no command, because it must come back unaided.
            whileSuspended.accept(status);
        } else if (status.busy()) {
            return;
        } else if (codes.contains(SCHEMA_CHANGED)) {
            if (!attempt(new Command.Amend(migration, null))) {
                carryByHand.run();
            }
        } else if (codes.stream().anyMatch(WRONG_DATA::contains)) {
            diary.violated(new Violation(Violation.Promise.P1, migration + " reports " + status.blockers()));
            attempt(new Command.Repair(migration, MigrationOrders.RepairSource.AUTHORITY));
        } else if (codes.stream().anyMatch(UNVERIFIED::contains) && !status.paused()) {
            attempt(new Command.Verify(migration));
        } else if (status.blockers().stream().anyMatch(blocker -> blocker.next().startsWith("run amend;"))) {
            // As when a table that is being replaced has gained an index.
            attempt(new Command.Amend(migration, null));
        } else if (command instanceof Command.Cutover && !HANDING_OVER.contains(status.phase())) {
            // A store may have declined it.
            accepted = false;
        } else if (command instanceof Command.Approve || command instanceof Command.Contract) {
            passGate(codes);
        } else if (command instanceof Command.Verify && codes.contains("not_verified_since_cutover")) {
            accepted = false;
        }
    }

    /** Work that only a false statement would resume is stuck. */
    private boolean vouchIfTrue(Command.Rollback rollback) {
        return !oldStoreMayLackWrites
                && attempt(new Command.Rollback(migration, rollback.all(), false, false, rollback.detach(), true));
    }

    /** A readmit that found loss may have undone any step that contract needs. */
    private void passGate(Set<String> codes) {
        if (codes.contains("not_cut_over") || lastRefusal.contains("cut over")) {
            attempt(new Command.Cutover(migration, 100));
        } else if (codes.contains("not_verified_since_cutover")) {
            attempt(new Command.Verify(migration));
        } else if (codes.contains("not_approved")) {
            attempt(new Command.Approve(migration));
        }
    }

    private long leastConfirmedEpoch() {
        return Operator.leastConfirmedEpoch(commander.status(migration).dataset(), commander.status());
    }

    private static Set<String> codes(List<Blocker> blockers) {
        return blockers.stream().map(Blocker::code).collect(Collectors.toSet());
    }

    /** As an operator would type it, without the migration's name. */
    private static List<String> words(Command command) {
        String line = switch (command) {
            case Command.Start _, Command.StartIndex _ -> "start";
            case Command.Cutover cutover -> "cutover --percent " + (int) cutover.percent();
            case Command.Rollback rollback ->
                "rollback" + (rollback.all() ? " --all" : "") + (rollback.detach() ? " --detach" : "")
                        + (rollback.oldStoreLostNothing() ? " " + STATEMENT : "");
            default -> command.getClass().getSimpleName().toLowerCase(Locale.ROOT);
        };
        return List.of(line.split(" "));
    }
}
