package dev.switchback.core.status;

import dev.switchback.core.decision.Outcome;
import dev.switchback.core.gates.Gates;
import dev.switchback.core.gates.RouterGate;
import dev.switchback.core.gates.Subject;
import dev.switchback.core.migration.Work;
import dev.switchback.core.query.AgentRanks;
import dev.switchback.core.query.Bases;
import dev.switchback.core.query.Progress;
import dev.switchback.core.state.Agent;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.MigrationDetail;
import dev.switchback.protocol.operator.MigrationDetail.Authority;
import dev.switchback.protocol.operator.MigrationDetail.Gate;
import dev.switchback.protocol.operator.MigrationDetail.ShardDetail;
import dev.switchback.protocol.operator.MigrationDetail.Verdict;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.orders.MirrorFacts;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A status taken apart by gate, shard and router. */
public final class Details {
    /** What every healthy migration waits for at some time. A code that is not listed calls for an operator. */
    private static final Set<String> ORDINARY = Set.of(
            "not_copied",
            "not_built",
            "not_verified",
            "not_cut_over",
            "not_verified_since_cutover",
            "not_approved",
            "intent_unreported",
            "window_open",
            "slowed");

    private static final Set<Phase> TAKING_A_LAYOUT_AWAY = Set.of(Phase.ROLLBACK, Phase.DETACHED, Phase.CONTRACT);

    private final State state;
    private final Progress progress;
    private final Instant now;

    public Details(State state, Progress progress, Instant now) {
        this.state = state;
        this.progress = progress;
        this.now = now;
    }

    /** {@code status} must come from the same state. */
    public MigrationDetail of(MigrationStatus status) {
        String name = status.name();
        Optional<Subject> migration = state.migrating(name)
                .map(Subject::of)
                .or(() -> state.search().migrating(name).map(index -> Subject.of(state, index)));
        Optional<Subject> subject = migration.or(() -> state.search()
                .named(name)
                .map(index -> new IndexStatuses(state, index).ofIndex(now).subject()));
        Optional<Subject> mapped = state.search()
                .named(name)
                .filter(_ -> migration.isEmpty())
                .flatMap(index -> new IndexStatuses(state, index).layoutInFocus())
                .or(() -> subject);
        List<Blocker> delays =
                subject.map(each -> new Work(each, progress).delays()).orElse(List.of());
        return new MigrationDetail(
                status,
                attention(Stream.concat(delays.stream(), status.blockers().stream())),
                migration.isPresent() ? gates(name) : List.of(),
                mapped.map(each -> shards(each, status.phase(), migration.isPresent()))
                        .orElse(List.of()),
                subject.map(each -> lagging(each.dataset())).orElse(List.of()),
                Bases.of(state, name).orElse(null));
    }

    /** One for each code. What holds a shard up comes first, because the gates' blockers follow from it. */
    private static List<Blocker> attention(Stream<Blocker> blockers) {
        Map<String, Blocker> byCode = new LinkedHashMap<>();
        blockers.filter(blocker -> !ORDINARY.contains(blocker.code()))
                .forEach(blocker -> byCode.putIfAbsent(blocker.code(), blocker));
        return List.copyOf(byCode.values());
    }

    private List<Gate> gates(String name) {
        return List.of(
                gate("cutover", new Command.Cutover(name, 100)),
                gate("rollback", new Command.Rollback(name, false, false, false, false, false)),
                gate("approve", new Command.Approve(name)),
                gate("contract", new Command.Contract(name)));
    }

    private Gate gate(String verb, Command command) {
        List<Blocker> outages = Outages.against(command, state, progress);
        return switch (new Advice(state, now).dryRun(command, outages)) {
            case Outcome.Accepted(CommandReply reply) ->
                new Gate(verb, reply.changed() ? Verdict.OPEN : Verdict.ALREADY_SO, reply.message(), List.of());
            case Outcome.Refused(Problem problem) -> {
                // An outage comes first even at a gate that is shut anyway, because no wait opens that gate while it
                // lasts.
                List<Blocker> blockers = new ArrayList<>(outages);
                Gates.addOtherCodes(
                        blockers,
                        problem.blockers().isEmpty()
                                ? List.of(Blocker.of(problem.code(), problem.detail(), ""))
                                : problem.blockers());
                yield new Gate(verb, Verdict.BLOCKED, "", blockers);
            }
            default -> throw new IllegalStateException(verb + " needs no inspection");
        };
    }

    private List<ShardDetail> shards(Subject subject, Phase whole, boolean migrating) {
        Dataset dataset = subject.dataset();
        Work work = new Work(subject, progress);
        return dataset.shards().stream()
                .map(shard -> new ShardDetail(
                        dataset.nameOf(shard),
                        AgentRanks.ranked(state, dataset, shard).stream()
                                .findFirst()
                                .map(Agent::name)
                                .orElse(null),
                        phase(subject, shard, whole),
                        migrating ? slices(subject, shard) : List.of(),
                        work.figures(shard).orElse(null),
                        delays(subject, shard, work),
                        subject.mirror(shard).faults()))
                .toList();
    }

    /** A shard's own figures go on while its layout is suspended, or while an idle store is out of reach. */
    private static List<Blocker> delays(Subject subject, ShardRecord shard, Work work) {
        Set<Blocker> delays = new LinkedHashSet<>(work.delays(shard));
        Gates.addOtherCodes(delays, attention(subject.suspension().stream()));
        if (subject.storeIsLost(shard)) {
            Gates.addOtherCodes(delays, List.of(Blocker.of(Blocker.MIRROR_UNAVAILABLE, subject.loss(), "")));
        }
        return List.copyOf(delays);
    }

    private static Phase phase(Subject subject, ShardRecord shard, Phase whole) {
        MirrorFacts mirror = subject.held(shard).orElse(null);
        if (mirror == null) {
            return TAKING_A_LAYOUT_AWAY.contains(whole) ? whole : Phase.EXPAND;
        }
        if (!mirror.copied() || !mirror.built()) {
            return Phase.BACKFILL;
        }
        return mirror.verifiedRound() >= 1 && mirror.faults().isEmpty() ? Phase.VERIFIED : Phase.VERIFY;
    }

    private static List<Authority> slices(Subject subject, ShardRecord shard) {
        LayoutId added = subject.layoutId();
        return switch (subject) {
            case Subject.OfIndex of ->
                List.of(authority(added, of.index().served(), of.index().serving()));
            case Subject.Tables _ -> {
                List<Route> seen = shard.seen().routes();
                List<Route> intended = shard.intent().routes();
                yield IntStream.range(0, intended.size())
                        .mapToObj(at -> authority(added, at < seen.size() ? seen.get(at) : null, intended.get(at)))
                        .toList();
            }
        };
    }

    private static Authority authority(LayoutId added, @Nullable Route seen, @Nullable Route intended) {
        boolean isNew = seen != null && seen.authority().equals(added);
        if (intended != null && intended.authority().equals(added)) {
            return isNew ? Authority.NEW : Authority.TO_NEW;
        }
        return isNew ? Authority.TO_OLD : Authority.OLD;
    }

    private List<MigrationDetail.LaggingRouter> lagging(Dataset dataset) {
        return state.routers().entrySet().stream()
                .filter(router -> RouterGate.isBehind(router.getValue(), dataset))
                .map(router -> new MigrationDetail.LaggingRouter(
                        router.getKey(), router.getValue().confirmedOf(dataset.name())))
                .toList();
    }
}
