package dev.switchback.core.migration;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.gates.Gates;
import dev.switchback.core.gates.Subject;
import dev.switchback.core.query.Checks;
import dev.switchback.core.state.Migration;
import dev.switchback.core.state.Reversible;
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

    public Outcome approve() {
        return target.beforeContract(subject -> {
            Gates.require(Gates.approve(subject));
            return target.approve(approvalInWords(subject.migration()) + endingKeys(subject));
        });
    }

    public Outcome contract(List<Integer> unseen) {
        return target.beforeContract(subject -> {
            Gates.requireContract(draft.state(), subject, unseen, draft.now());
            return target.contract("contracting " + name + "; it can no longer be rolled back");
        });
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
