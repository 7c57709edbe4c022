package dev.switchback.simulator;

import dev.switchback.core.decision.Findings;
import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.simulator.stores.Items;
import dev.switchback.stores.api.StoreDriver;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Gives commands, and holds the gates to its own record of what was accepted. */
final class Operator {
    private static final String NAME = Items.MIGRATION;
    private static final String STATEMENT = "--old-store-lost-nothing";
    private static final Command VOUCH = new Command.Rollback(NAME, false, false, false, true, true);
    private static final Command CONTRACT = new Command.Contract(NAME);

    private final World world;
    private final Run run;
    private final Control control;
    private final List<Map.Entry<CommandRequest, Outcome>> answered = new ArrayList<>();
    private int commands;
    private Instant cutOverAt;
    private boolean verifiedSince;
    private boolean approved;
    private boolean contracted;
    private int restoresBeforeContract;

    Operator(World world) {
        this.world = world;
        this.run = world.run;
        this.control = world.control;
    }

    void adopt() throws InterruptedException {
        give(new Command.Adopt(Items.SPEC, world.spec(true)));
    }

    /** Null before the first start. */
    MigrationStatus status() {
        State state = control.state();
        return state.migrating(NAME).isPresent()
                        || state.ended().containsKey(NAME)
                        || state.ending(NAME).isPresent()
                ? control.statuses().migration(NAME)
                : null;
    }

    boolean hasContracted() {
        return contracted;
    }

    /**
     * The limit in docs/moves.md: after contract, a new store whose disk is from before the end of its copy stays closed.
     * A restore that came before the command is no excuse, because the gate must see it.
     */
    boolean isAskedForALaterDisk() {
        return contracted
                && world.restores() > restoresBeforeContract
                && world.newStoreLostItsCopy()
                && String.valueOf(status()).contains("no longer holds every record");
    }

    /** It would take a statement that is not true, so the promises allow the work to stay stopped. */
    boolean isAskedToLie() {
        return !isHonest() && needsStatement(status());
    }

    /** Mostly what status advises, so that runs get far. Contract ends a run's migration, so it is put off. */
    void actAtRandom() throws InterruptedException {
        int dice = run.random.nextInt(100);
        Command advised = advice();
        if (dice < 4) {
            repeat();
        } else if (dice < 60 && advised != null && (!advised.equals(CONTRACT) || dice < 12)) {
            give(advised);
        } else if (dice >= 60 && dice < 90) {
            give(run.pick(List.of(
                    new Command.Rollback(NAME, false, run.chance(0.5), false, false, false),
                    new Command.Cutover(NAME, run.pick(List.of(5, 10, 15, 60, 100, 100))))));
        } else if (dice >= 90) {
            give(run.pick(List.of(
                    new Command.Rollback(
                            NAME, run.chance(0.4), false, false, world.shape.move() && run.chance(0.7), false),
                    new Command.Verify(NAME),
                    new Command.Repair(NAME, run.pick(List.of(MigrationOrders.RepairSource.values()))),
                    new Command.Approve(NAME),
                    CONTRACT)));
        }
    }

    void followAdvice() throws InterruptedException {
        Command advised = advice();
        if (advised != null) {
            give(advised);
        }
    }

    private Command advice() {
        MigrationStatus status = status();
        if (status == null || status.phase() == MigrationStatus.Phase.ROLLED_BACK) {
            return start();
        }
        // These disks are doubted for changes past our triggers, and for marks. The checks of the history see any lost
        // write.
        if (String.valueOf(status).contains("--accept-disks")) {
            Violation.unless(world.restores() > 0, "the doubt of a disk", "no disk was restored: " + status);
            return new Command.AcceptDisks(NAME);
        }
        if (needsStatement(status)) {
            return VOUCH;
        }
        return switch (String.valueOf(status.next()).replace("switchback ", "").replace(" " + NAME, "")) {
            case "start FILE" -> start();
            case "cutover" -> new Command.Cutover(NAME, 100);
            case "verify" -> new Command.Verify(NAME);
            case "approve" -> new Command.Approve(NAME);
            case "contract" -> CONTRACT;
            default -> null;
        };
    }

    /** The manual names it for a record that cannot be taken back, as the other way on than mending its cause. */
    private static boolean needsStatement(MigrationStatus status) {
        return String.valueOf(status).contains(STATEMENT)
                || String.valueOf(status).contains("cannot take back");
    }

    private Command.Start start() {
        World.Shape shape = world.shape;
        return new Command.Start(
                Items.plan(shape.move(), shape.detachAfter(), shape.whenDown()),
                Throttle.DEFAULT,
                false,
                shape.move() ? world.spec(false) : null);
    }

    private boolean isHonest() {
        return world.lacking() == null || !world.lacking().isOld;
    }

    void give(Command command) throws InterruptedException {
        run.travel();
        if (!contracted) {
            restoresBeforeContract = world.restores();
        }
        CommandRequest request = new CommandRequest("id-" + commands++, "operator", false, command);
        Input input = control.lookAfresh(new Input.Operate(request, null));
        if (command.equals(VOUCH) && !isHonest()) {
            return;
        }
        Dataset before = control.dataset();
        Outcome outcome = control.decide(input);
        if (outcome instanceof Outcome.Question question) {
            outcome = control.decide(new Input.Operate(request, inspect(question)));
        }
        answered.add(Map.entry(request, outcome));
        if (outcome instanceof Outcome.Accepted(CommandReply reply) && reply.changed()) {
            tookEffect(command, before);
        } else if (outcome instanceof Outcome.Refused(Problem problem)) {
            problem.blockers().forEach(blocker -> run.reached.add("refused " + blocker.code()));
            Violation.unless(
                    !(command instanceof Command.Rollback rollback) || mayBeRefused(rollback, problem.code()),
                    "the gate of rollback",
                    "it was refused: " + problem.detail());
        }
    }

    private boolean mayBeRefused(Command.Rollback rollback, String code) {
        return code.equals("old_store_unreachable")
                ? rollback.all()
                        && !rollback.oldStoreLostNothing()
                        && world.machines.stream().anyMatch(machine -> machine.isOld && machine.wasJustOutOfReach())
                : List.of("contracted", "no_such_migration", "old_store_restarted")
                        .contains(code);
    }

    private Findings inspect(Outcome.Question question) {
        StoreDriver driver = world.stores.driver();
        return switch (question) {
            case Outcome.InspectDataset dataset -> Findings.ofDataset(question, driver.inspect(dataset.inspection()));
            case Outcome.InspectPlan plan ->
                Findings.ofPlan(question, driver.rehearse(plan.inspection()).design());
            case Outcome.InspectAmendment amendment ->
                Findings.ofAmendment(question, driver.inspect(amendment.inspection()));
            case Outcome.InspectReattach _ -> Findings.passing(question);
            default -> throw new AssertionError(question);
        };
    }

    private void tookEffect(Command command, Dataset before) {
        switch (command) {
            case Command.Start _ -> handedOff(null);
            case Command.Cutover cutover -> {
                checkCutover(before);
                handedOff(cutover.percent() == 100 ? run.now() : null);
            }
            case Command.Rollback rollback -> {
                Violation.unless(!contracted, "P4", "a rollback was accepted after contract");
                handedOff(null);
                if (rollback.oldStoreLostNothing()) {
                    run.reached.add("operator vouches");
                }
            }
            case Command.Verify _, Command.Repair _, Command.Amend _ -> {
                verifiedSince = true;
                approved = false;
            }
            case Command.Approve _ -> approved = true;
            case Command.Contract _ -> {
                checkContract(before);
                contracted = true;
            }
            default -> {}
        }
    }

    private void handedOff(Instant fullCutoverAt) {
        cutOverAt = fullCutoverAt;
        verifiedSince = false;
        approved = false;
    }

    private void checkCutover(Dataset before) {
        for (ShardRecord shard : before.shards()) {
            if (!shard.intent()
                    .equals(control.dataset().shards().get(shard.number()).intent())) {
                MirrorFacts mirror = shard.mirror(before.running().layoutId());
                Violation.unless(
                        shard.reported(), "the gate of cutover", "it overtook an intent that was not reported");
                Violation.unless(
                        mirror != null
                                && mirror.copied()
                                && mirror.built()
                                && mirror.verifiedRound() > 0
                                && mirror.faults().isEmpty(),
                        "the gate of cutover",
                        "it was accepted on " + mirror);
            }
        }
    }

    private void checkContract(Dataset before) {
        Epoch current =
                before.shards().stream().map(shard -> shard.intent().epoch()).reduce(Epoch.NONE, Epoch::max);
        Violation.unless(cutOverAt != null, "P4", "contract was accepted with no full cutover");
        Violation.unless(
                !run.now().isBefore(cutOverAt.plus(Items.WINDOW)), "P4", "contract was accepted inside the window");
        Violation.unless(verifiedSince, "P4", "contract was accepted with no verification since the cutover");
        Violation.unless(approved, "P4", "contract was accepted with no standing approval");
        for (Router router : world.routers) {
            Violation.unless(
                    !current.isAfter(router.confirmed()),
                    "P4",
                    "contract was accepted before " + router.name + " confirmed " + current);
        }
    }

    /** A retry whose first reply was lost, however late. */
    private void repeat() {
        Map.Entry<CommandRequest, Outcome> earlier = run.pick(answered);
        State before = control.state();
        Outcome again = control.decide(new Input.Operate(earlier.getKey(), null));
        run.reached.add("command repeated");
        Violation.unless(
                again.equals(earlier.getValue()) && control.state().equals(before),
                "P5",
                "command " + earlier.getKey().id() + " was decided twice");
    }
}
