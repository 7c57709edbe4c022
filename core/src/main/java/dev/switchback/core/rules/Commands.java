package dev.switchback.core.rules;

import dev.switchback.core.cluster.Addresses;
import dev.switchback.core.cluster.Freezes;
import dev.switchback.core.cluster.Roll;
import dev.switchback.core.cluster.Services;
import dev.switchback.core.cluster.Stores;
import dev.switchback.core.cluster.Tokens;
import dev.switchback.core.decision.Decision;
import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Findings;
import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.gates.Gates;
import dev.switchback.core.gates.PortGate;
import dev.switchback.core.gates.RecoveryGate;
import dev.switchback.core.migration.Amendments;
import dev.switchback.core.migration.Datasets;
import dev.switchback.core.migration.DoubtfulDisks;
import dev.switchback.core.migration.IndexStarts;
import dev.switchback.core.migration.IndexSteps;
import dev.switchback.core.migration.IndexVerbs;
import dev.switchback.core.migration.Migrations;
import dev.switchback.core.migration.Moves;
import dev.switchback.core.migration.Verbs;
import dev.switchback.core.query.Bases;
import dev.switchback.core.query.Checks;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Receipt;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.CommandRequest;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** What all commands share: each takes effect once, is audited, and can be tried without effect. */
final class Commands {
    private static final int BLOCKERS_IN_RECEIPT = 20;
    private static final Set<String> WRITING_A_PLAN = Set.of("start", "amend");

    private Commands() {}

    private record Label(String action, String subject) {}

    static Decision decide(State state, Input.OperateUnseen input, Instant now) {
        Input.Operate operate = input.operate();
        CommandRequest request = operate.request();
        Label label = label(request.command());
        Checks.text("a command's id", request.id());
        Checks.text("the actor", request.actor());
        Checks.text("the name", label.subject());
        Optional<Receipt> earlier = state.receipts().stream()
                .filter(receipt -> receipt.id().equals(request.id()))
                .findAny();
        if (earlier.isPresent() && !request.dryRun()) {
            return new Decision(List.of(), outcomeOf(earlier.get()));
        }

        if (request.notBefore() != null && !state.hasReceiptsSince(request.notBefore())) {
            throw new ProblemException(
                    504, "outcome_unknown", "the command is too old to tell whether it has taken effect; see history");
        }
        Draft draft = new Draft(state, now);
        Outcome outcome;
        try {
            Freezes.follow(draft);
            if (request.shown() != null) {
                Bases.require(state, label.subject(), request.command(), request.shown());
            }
            if (request.command() instanceof Command.Approve) {
                Authors.refuseOwnApproval(state, label.subject(), request.actor());
            }
            outcome = run(draft, operate, input.shards());
            if (outcome instanceof Outcome.Accepted(CommandReply reply) && reply.changed()) {
                Gates.require(input.outages());
            }
            if (outcome instanceof Outcome.Accepted && speaksForTheStores(request.command())) {
                RecoveryGate.refuseIfInDoubt(draft.state(), label.subject());
            }
        } catch (ProblemException refusal) {
            draft = new Draft(state, now);
            outcome = new Outcome.Refused(refusal.problem());
        }
        if (request.dryRun() || outcome instanceof Outcome.Question) {
            return new Decision(List.of(), outcome);
        }
        if (outcome instanceof Outcome.Accepted(CommandReply reply)) {
            if (reply.changed()) {
                draft.audit(request.actor(), label.action(), label.subject(), reply.epoch(), reply.message());
                String rebuild = IndexVerbs.rebuildSteered(state, draft.state(), label.subject())
                        .orElse(null);
                if (rebuild != null) {
                    draft.audit(
                            request.actor(),
                            label.action(),
                            rebuild,
                            reply.epoch(),
                            "by its index: " + reply.message());
                }
                if (WRITING_A_PLAN.contains(label.action())) {
                    Authors.note(draft, state, label.subject(), request.actor());
                }
                Moves.advance(draft);
                IndexSteps.advance(draft);
            }
            draft.emit(new Event.Answered(new Receipt(request.id(), reply, null, state.revision())));
        } else if (outcome instanceof Outcome.Refused(Problem problem)) {
            Epoch epoch = state.datasetOf(label.subject()).map(Dataset::epoch).orElse(Epoch.NONE);
            draft.auditRoutine(request.actor(), label.action() + "_refused", label.subject(), epoch, codesOf(problem));
            draft.emit(new Event.Answered(new Receipt(request.id(), null, shortened(problem), state.revision())));
        }
        return draft.finish(outcome);
    }

    /** Even one that changes nothing says which layout serves, or what the layouts hold. */
    private static boolean speaksForTheStores(Command command) {
        return command instanceof Command.Cutover
                || command instanceof Command.Rollback
                || command instanceof Command.Contract
                || command instanceof Command.Amend;
    }

    private static Outcome run(Draft draft, Input.Operate operate, List<Integer> unseen) {
        Command command = operate.request().command();
        Findings findings = operate.findings();
        Verbs verbs = new Verbs(draft, label(command).subject());
        return switch (command) {
            case Command.StartIndex start -> IndexStarts.start(draft, start, findings);
            case Command.ReleaseIndex release -> IndexVerbs.release(draft, release.index(), release.detach());

            case Command.DefineStore define -> Stores.define(draft, define.store());
            case Command.DefineSearchStore define -> Stores.define(draft, define.store());
            case Command.Adopt adopt -> Datasets.adopt(draft, adopt, findings);
            case Command.Release release -> Datasets.release(draft, release.dataset());
            case Command.Start start -> Migrations.start(draft, start, findings);
            case Command.Pause pause -> verbs.pause(true);
            case Command.Resume resume -> verbs.pause(false);
            case Command.AcceptDisks accept -> DoubtfulDisks.accept(draft, accept.migration());
            case Command.SetThrottle throttle -> verbs.throttle(throttle);
            case Command.Verify verify -> verbs.verify(null);
            case Command.Repair repair -> verbs.verify(repair.from());
            case Command.Amend amend -> Amendments.amend(draft, amend, findings);
            case Command.Cutover cutover -> verbs.cutover(cutover, operate.sessions());
            case Command.Rollback rollback -> verbs.rollback(rollback, unseen);
            case Command.Approve approve -> verbs.approve();
            case Command.Contract contract -> {
                draft.state()
                        .migrating(contract.migration())
                        .ifPresent(
                                dataset -> Gates.require(new PortGate(dataset, operate.sessions()).againstContract()));
                yield verbs.contract(unseen);
            }
            case Command.Readdress readdress -> Addresses.change(draft, readdress);
            case Command.AddToken add -> Tokens.add(draft, add);
            case Command.RotateToken rotate -> Tokens.rotate(draft, rotate);
            case Command.ConfirmToken confirm -> Tokens.confirm(draft, confirm.name());
            case Command.RevokeToken revoke -> Tokens.revoke(draft, revoke.name());
            case Command.RevokeCertificate revoke -> Tokens.revokeCertificate(draft, revoke.key());
            case Command.AddFreeze add -> Freezes.add(draft, add.window());
            case Command.LiftFreeze lift -> Freezes.lift(draft, lift.name());
            case Command.RetireRouter retire -> Roll.retire(draft, retire.router());
            case Command.LeaveOldStore leave -> verbs.leaveOldStore(unseen);
            case Command.DefineService define -> Services.define(draft, define.service());
            case Command.RemoveService remove -> Services.remove(draft, remove.service());
        };
    }

    private static Label label(Command command) {
        return switch (command) {
            case Command.DefineStore define ->
                new Label("define_store", define.store().name());
            case Command.DefineSearchStore define ->
                new Label("define_store", define.store().name());
            case Command.Adopt adopt -> new Label("adopt", adopt.dataset().name());
            case Command.Release release -> new Label("release", release.dataset());
            case Command.Start start -> new Label("start", start.plan().migration());
            case Command.StartIndex start -> new Label("start", start.plan().migration());
            case Command.ReleaseIndex release -> new Label("release_index", release.index());
            case Command.Pause pause -> new Label("pause", pause.migration());
            case Command.Resume resume -> new Label("resume", resume.migration());
            case Command.AcceptDisks accept -> new Label("accept_disks", accept.migration());
            case Command.SetThrottle throttle -> new Label("throttle", throttle.migration());
            case Command.Verify verify -> new Label("verify", verify.migration());
            case Command.Repair repair -> new Label("repair", repair.migration());
            case Command.Amend amend -> new Label("amend", amend.migration());
            case Command.Cutover cutover -> new Label("cutover", cutover.migration());
            case Command.Rollback rollback -> new Label("rollback", rollback.migration());
            case Command.Approve approve -> new Label("approve", approve.migration());
            case Command.Contract contract -> new Label("contract", contract.migration());
            case Command.Readdress readdress -> new Label("readdress", readdress.shard());
            case Command.AddToken add -> new Label("add_token", add.name());
            case Command.RotateToken rotate -> new Label("rotate_token", rotate.name());
            case Command.ConfirmToken confirm -> new Label("confirm_token", confirm.name());
            case Command.RevokeToken revoke -> new Label("revoke_token", revoke.name());
            case Command.RevokeCertificate revoke -> new Label("revoke_certificate", revoke.key());
            case Command.AddFreeze add -> new Label("add_freeze", add.window().name());
            case Command.LiftFreeze lift -> new Label("lift_freeze", lift.name());
            case Command.RetireRouter retire -> new Label("retire_router", retire.router());
            case Command.LeaveOldStore leave -> new Label("leave_old_store", leave.migration());
            case Command.DefineService define ->
                new Label("define_service", define.service().name());
            case Command.RemoveService remove -> new Label("remove_service", remove.service());
        };
    }

    private static Outcome outcomeOf(Receipt receipt) {
        return receipt.reply() != null
                ? new Outcome.Accepted(receipt.reply())
                : new Outcome.Refused(Objects.requireNonNull(receipt.problem()));
    }

    /** Only codes go in the audit log, because a store's message may quote a record. */
    private static String codesOf(Problem problem) {
        return problem.blockers().isEmpty()
                ? problem.code()
                : problem.blockers().stream().map(Blocker::code).distinct().collect(Collectors.joining(", "));
    }

    private static Problem shortened(Problem problem) {
        return problem.blockers().size() > BLOCKERS_IN_RECEIPT
                ? Problem.refused(List.copyOf(problem.blockers().subList(0, BLOCKERS_IN_RECEIPT)))
                : problem;
    }
}
