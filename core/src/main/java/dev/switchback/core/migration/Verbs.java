package dev.switchback.core.migration;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.gates.Gates;
import dev.switchback.core.gates.Subject;
import dev.switchback.core.query.Checks;
import dev.switchback.core.query.Links;
import dev.switchback.core.state.Migration;
import dev.switchback.core.state.Reversible;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.routing.PortSessions;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One handler for each verb that steers a migration of any kind. */
public final class Verbs {
    private final Draft draft;
    private final String name;
    private final Target target;

    public Verbs(Draft draft, String name) {
        this.draft = draft;
        this.name = name;
        this.target = Target.named(draft, name);
    }

    public Outcome pause(boolean paused) {
        return target.setPaused(paused, name + (paused ? " is paused" : " is running"));
    }

    public Outcome throttle(Command.SetThrottle command) {
        return target.changeThrottle(old -> changed(old, command), throttle -> throttleInWords(name, throttle));
    }

    public Outcome verify(MigrationOrders.@Nullable RepairSource repair) {
        String mending = repair == null ? "" : "repairing from " + target.sourceOf(repair) + ", then ";
        return target.beginRound(repair, round -> mending + "verifying " + name + ", round " + round);
    }

    public Outcome cutover(Command.Cutover command, PortSessions sessions) {
        Checks.percent(command.percent());
        return target.cutover(command, sessions);
    }

    public Outcome rollback(Command.Rollback command, List<Integer> unseen) {
        return target.rollback(command, unseen);
    }

    /** A repeat may go further than the approval that stands, and never less far. */
    public Outcome approve(Command.Approve command, List<Integer> lostOldShards) {
        return target.beforeContract(subject -> {
            if (command.withoutOldStore()
                    && !(subject instanceof Subject.Tables && subject.dataset().moving())) {
                throw ProblemException.refused(
                        "not_a_move",
                        name + " moves no tables to another store, so there is no old store to do without",
                        "leave out --without-old-store");
            }
            Reversible migration = subject.migration();
            Migration.Approval approval =
                    migration.approvalSoFar().alsoGivingUp(command.withoutOldStore() ? lostOldShards : List.of());
            Gates.require(Gates.approve(subject, among(lostOldShards, approval)));
            if (command.endWindow() && draft.now().isBefore(Objects.requireNonNull(migration.windowEnd()))) {
                approval = approval.endingWindowAt(draft.now());
            }
            return target.approve(
                    approval,
                    approvalInWords(migration) + whatIsGivenUp(subject, approval, command) + endingKeys(subject));
        });
    }

    public Outcome contract(List<Integer> unseen, List<Integer> lostOldShards) {
        return target.beforeContract(subject -> {
            List<Integer> givenUp = among(lostOldShards, subject.migration().approvalSoFar());
            Gates.requireContract(draft.state(), subject, unseen, givenUp, draft.now());
            String without = givenUp.isEmpty() ? "" : " without " + Links.oldShardNames(subject.dataset(), givenUp);
            return target.contract(givenUp, "contracting " + name + without + "; it can no longer be rolled back");
        });
    }

    private static List<Integer> among(List<Integer> oldShards, Migration.Approval approval) {
        return oldShards.stream().filter(approval.givenUp()::contains).toList();
    }

    private static String whatIsGivenUp(Subject subject, Migration.Approval approval, Command.Approve command) {
        StringBuilder words = new StringBuilder();
        if (approval.windowEndedAt() != null) {
            words.append(". The approver ends the window for rollback early");
            Gates.oldLayoutInUse(subject).stream()
                    .filter(blocker -> blocker.code().equals("old_layout_written"))
                    .forEach(blocker -> words.append(", although on ").append(blocker.message()));
        }
        if (!approval.givenUp().isEmpty()) {
            words.append(". The approver lets contract do without ")
                    .append(Links.oldShardNames(subject.dataset(), approval.givenUp()))
                    .append(", and " + Links.WHAT_GOES_WITH_AN_OLD_SHARD);
        } else if (command.withoutOldStore()) {
            words.append(". Every old shard answers, so none is given up");
        }
        return words.toString();
    }

    public Outcome leaveOldStore(List<Integer> unreachable) {
        return target.leaveOldStore(unreachable);
    }

    private static Throttle changed(Throttle old, Command.SetThrottle command) {
        Throttle throttle = new Throttle(
                Objects.requireNonNullElse(command.targetP99Millis(), old.targetP99Millis()),
                Objects.requireNonNullElse(command.maxRecordsPerSecond(), old.maxRecordsPerSecond()));
        Checks.throttle(throttle);
        return throttle;
    }

    private static String throttleInWords(String name, Throttle throttle) {
        String goal = throttle.targetP99Millis() == 0
                ? "no p99 target"
                : "a p99 target of " + throttle.targetP99Millis() + " ms";
        String cap = throttle.maxRecordsPerSecond() == 0
                ? "no cap"
                : "a cap of " + throttle.maxRecordsPerSecond() + " records/s";
        return name + " has " + goal + " and " + cap;
    }

    private static String approvalInWords(Reversible migration) {
        Migration.Approval approval = migration.approvalNeeded();
        return migration.name() + " is approved for contract: the plan of epoch " + approval.layout()
                + ", the cutover of epoch " + approval.cutover() + ", verify round " + approval.verifyRound();
    }

    /** A key that is added later takes an amendment, and that voids the approval. */
    private static String endingKeys(Subject subject) {
        List<String> ending = subject.mirrors()
                .flatMap(mirror -> mirror.endingKeys().stream())
                .distinct()
                .sorted()
                .toList();
        return sentence("foreign keys", ending.stream().filter(each -> !each.startsWith(MirrorFacts.UNIQUE_RULE)))
                + sentence(
                        "unique rules",
                        ending.stream()
                                .filter(each -> each.startsWith(MirrorFacts.UNIQUE_RULE))
                                .map(each -> each.substring(MirrorFacts.UNIQUE_RULE.length())));
    }

    private static String sentence(String kind, Stream<String> ending) {
        String names = ending.collect(Collectors.joining(", "));
        return names.isEmpty() ? "" : ". Contract will end these " + kind + ": " + names;
    }
}
