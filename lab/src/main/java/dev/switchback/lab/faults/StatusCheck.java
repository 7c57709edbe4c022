package dev.switchback.lab.faults;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.check.Violation;
import dev.switchback.lab.history.Diary;
import dev.switchback.lab.load.FleetToken;
import dev.switchback.lab.load.Waiting;
import dev.switchback.protocol.ApiClient;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.MigrationStatus;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/** Holds what {@code status} says against a fault that has silenced one member. */
public final class StatusCheck {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration UNNAMED_AMONG_FAULTS = Duration.ofSeconds(15);
    private static final Duration UNNAMED_ALONE = Duration.ofSeconds(60);
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);

    /** The troubles that the manual gives for a silent member, by its role. */
    private static final Map<String, Set<String>> CODES = Map.of(
            Machines.CONTROLLER, Set.of("controller_silent"),
            Machines.ROUTER, Set.of("router_silent"),
            Machines.AGENT, Set.of("agent_silent"),
            Machines.POSTGRES, Set.of("store_unreachable", "mirror_unavailable", "suspended"),
            Machines.OPENSEARCH, Set.of("mirror_unavailable", "suspended"));

    /** What one look at the status has shown. */
    sealed interface Finding {}

    record Named(Blocker trouble) implements Finding {}

    /** Nothing needs the member now. */
    record Unused() implements Finding {}

    record NotNamed(String instead) implements Finding {}

    private final ApiClient controllers;
    private final Diary diary;
    private final List<String> rolesNamed = new CopyOnWriteArrayList<>();

    public StatusCheck(FleetInfo fleet, Diary diary) {
        this.diary = diary;
        controllers =
                new ApiClient(fleet.controllers().stream().map(URI::create).toList(), FleetToken.of(fleet));
    }

    /** Other faults may hide this one, by stopping control for instance, so it has its time only once it is alone. */
    void awaitNamed(Machine silent, Faults faults, BooleanSupplier isAlone) {
        long began = System.nanoTime();
        long aloneSince = began;
        boolean holding = false;
        Finding finding = look(silent.name, silent.role);
        while (finding instanceof NotNamed && System.nanoTime() - aloneSince < UNNAMED_ALONE.toNanos()) {
            if (!holding && System.nanoTime() - began > UNNAMED_AMONG_FAULTS.toNanos()) {
                holding = true;
                faults.holdOff();
            }
            if (!holding || !isAlone.getAsBoolean()) {
                aloneSince = System.nanoTime();
            }
            Waiting.sleep(BETWEEN_LOOKS);
            finding = look(silent.name, silent.role);
        }
        switch (finding) {
            case Named(Blocker trouble) -> {
                rolesNamed.add(silent.role);
                diary.note("status names " + silent.name + ": " + trouble);
            }
            case Unused() -> diary.note("nothing needs " + silent.name + ", so status need not name it");
            case NotNamed(String instead) ->
                diary.violated(new Violation(
                        Violation.Promise.STATUS, silent.name + " is silent, and status says only: " + instead));
        }
        if (holding) {
            faults.relent();
        }
    }

    List<String> rolesNamed() {
        return List.copyOf(rolesNamed);
    }

    private Finding look(String member, String role) {
        try {
            return judge(controllers.get(ClusterStatus.PATH, ClusterStatus.class, TIMEOUT), member, role);
        } catch (ProblemException noLeader) {
            Finding finding = among(noLeader.problem().blockers(), member, role);
            return finding instanceof Named
                    ? finding
                    : new NotNamed(noLeader.problem().detail());
        }
    }

    static Finding judge(ClusterStatus status, String member, String role) {
        Finding finding = among(status.troubles(), member, role);
        return finding instanceof Named || isNeeded(status, member, role) ? finding : new Unused();
    }

    private static Finding among(List<Blocker> troubles, String member, String role) {
        // The name of a link does not say which of its servers is to blame.
        Pattern name = Pattern.compile("(?<![\\w→-])" + member + "(?![\\w→-])");
        return troubles.stream()
                .filter(trouble -> Objects.requireNonNull(CODES.get(role)).contains(trouble.code())
                        && name.matcher(trouble.message()).find()
                        && !trouble.next().isBlank())
                .<Finding>map(Named::new)
                .findFirst()
                .orElseGet(() -> new NotNamed(troubles.toString()));
    }

    private static boolean isNeeded(ClusterStatus status, String member, String role) {
        return switch (role) {
            // One that was stopped cleanly has left the roll, and may have been struck before it was back.
            case Machines.ROUTER ->
                status.routers().stream().anyMatch(router -> router.name().equals(member));
            case Machines.POSTGRES -> status.datasets().stream().anyMatch(dataset -> uses(status, dataset, member));
            default -> true;
        };
    }

    /** A link is named after both of its servers. */
    private static boolean uses(ClusterStatus status, ClusterStatus.DatasetStatus dataset, String server) {
        if (server.startsWith(dataset.store() + "-")) {
            return true;
        }
        return status.migrations().stream()
                        .anyMatch(move -> move.dataset().equals(dataset.name()) && isMirrored(move.phase()))
                && status.agents().stream()
                        .flatMap(agent -> agent.shards().stream())
                        .anyMatch(link -> link.contains(dataset.store() + "-") && link.endsWith("→" + server));
    }

    private static boolean isMirrored(MigrationStatus.Phase phase) {
        return switch (phase) {
            case DETACHED, CONTRACTED, ROLLED_BACK -> false;
            default -> true;
        };
    }
}
