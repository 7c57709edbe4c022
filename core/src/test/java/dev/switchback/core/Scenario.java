package dev.switchback.core;

import dev.switchback.core.decision.Decision;
import dev.switchback.core.decision.Findings;
import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.decision.Views;
import dev.switchback.core.query.Progress;
import dev.switchback.core.rules.Rules;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.State;
import dev.switchback.core.status.Statuses;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.operator.History;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.ShardReport;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.protocol.search.IndexDesign;
import dev.switchback.protocol.search.IndexInspection;
import dev.switchback.protocol.spec.DatasetSpec;
import dev.switchback.protocol.spec.MoveDesign;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.protocol.spec.WhenDown;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The rules with three model shards, for tests that read as a timeline. */
final class Scenario {
    static final String DATASET = "people";
    static final String SPLIT = "split";
    static final Duration WINDOW = Duration.ofHours(1);
    static final StoreSpec STORE =
            new StoreSpec("main", List.of("postgresql://a/db", "postgresql://b/db", "postgresql://c/db"));
    static final Command ADOPT = adopt(DATASET, "people");
    static final Command START = start(SPLIT, "main", WINDOW);
    static final Command CUTOVER = new Command.Cutover(SPLIT, 100);
    static final Command ROLLBACK = new Command.Rollback(SPLIT, false, false, false, false, false);
    static final Command ROLLBACK_ALL = new Command.Rollback(SPLIT, true, false, false, false, false);
    static final Command VERIFY = new Command.Verify(SPLIT);
    static final Command REPAIR = new Command.Repair(SPLIT, MigrationOrders.RepairSource.AUTHORITY);
    static final Command APPROVE = new Command.Approve(SPLIT);
    static final Command CONTRACT = new Command.Contract(SPLIT);
    static final Command RELEASE = new Command.Release(DATASET);

    final List<ModelShard> shards = List.of(new ModelShard(0), new ModelShard(1), new ModelShard(2));
    final List<Event> log = new ArrayList<>();
    final Map<Integer, Progress.Heard> heard = new HashMap<>();
    final Map<Integer, Progress.Heard> heardOfIndex = new HashMap<>();
    State state = State.EMPTY;
    Instant now = Instant.parse("2030-01-01T00:00:00Z");
    Blocker noCanary;
    private int commands;

    static Command adopt(String dataset, String table) {
        return new Command.Adopt(
                new DatasetSpec(
                        dataset,
                        "main",
                        List.of(new TableSpec(table, List.of("id"), TableSpec.Source.COLUMNS, null)),
                        null),
                STORE);
    }

    static Command start(String migration, String store, Duration window) {
        return new Command.Start(
                new Plan(
                        migration,
                        DATASET,
                        window,
                        store,
                        List.of("people"),
                        List.of(),
                        null,
                        List.of(),
                        null,
                        null,
                        null,
                        null,
                        null,
                        WhenDown.SUSPEND),
                Throttle.DEFAULT,
                false,
                null);
    }

    static Scenario adopted() {
        return new Scenario().run(ADOPT).settle();
    }

    static Scenario verified() {
        return adopted().run(START).settle();
    }

    /** Every gate of contract is open. */
    static Scenario approved() {
        return verified()
                .run(CUTOVER)
                .settle()
                .run(VERIFY)
                .settle()
                .run(APPROVE)
                .pass(WINDOW);
    }

    Outcome input(Input input) {
        Decision decision = Rules.decide(state, input, now);
        log.addAll(decision.events());
        state = state.apply(decision.events());
        return decision.outcome();
    }

    CommandRequest request(Command command) {
        return new CommandRequest("id-" + ++commands, "ann", false, command);
    }

    private MoveDesign design(Outcome.Question question) {
        return question instanceof Outcome.InspectPlan(Inspection.OfPlan plan) && plan.target() != null
                ? new MoveDesign(slicing(plan.target()), "tables", noCanary)
                : null;
    }

    private static IndexDesign indexDesign(Outcome.Question question) {
        return question instanceof Outcome.InspectIndex(IndexInspection index)
                ? new IndexDesign(index.plan().existing(), 0)
                : null;
    }

    private static Slicing slicing(StoreSpec store) {
        return new Slicing(
                List.of("id"),
                0,
                Slicing.ValueType.INTEGER,
                Placement.Rule.MODULO,
                List.of(),
                store.shards().size(),
                null);
    }

    /** Sends the request, and lets any inspection pass. */
    Outcome send(CommandRequest request) {
        Outcome outcome = input(new Input.Operate(request, null));
        return outcome instanceof Outcome.Question question
                ? input(new Input.Operate(
                        request,
                        new Findings(question, slicing(STORE), design(question), indexDesign(question), null, null)))
                : outcome;
    }

    CommandReply reply(Command command) {
        Outcome outcome = send(request(command));
        if (outcome instanceof Outcome.Accepted(CommandReply reply)) {
            return reply;
        }
        throw new IllegalStateException(command + " was not accepted: " + outcome);
    }

    Scenario run(Command command) {
        reply(command);
        return this;
    }

    Problem problem(Command command) {
        Outcome outcome = send(request(command));
        if (outcome instanceof Outcome.Refused(Problem problem)) {
            return problem;
        }
        throw new AssertionError(command + " was not refused: " + outcome);
    }

    List<String> refusal(Command command) {
        return codes(problem(command).blockers());
    }

    static List<String> codes(List<Blocker> blockers) {
        return blockers.stream().map(Blocker::code).toList();
    }

    Scenario pass(Duration time) {
        now = now.plus(time);
        return this;
    }

    Scenario deliver(ShardReport report) {
        input(new Input.Observe(List.of(report), Map.of()));
        return this;
    }

    ShardReport look(int shard) {
        return shards.get(shard).look(orders());
    }

    Scenario report(int shard) {
        return deliver(look(shard));
    }

    Scenario fence(int shard) {
        shards.get(shard).fence(orders());
        return report(shard);
    }

    Scenario work(int shard) {
        shards.get(shard).work(orders());
        return report(shard);
    }

    /** Lets the stores do and report all that they can. */
    Scenario settle() {
        for (int round = 0; round < 6; round++) {
            for (int shard = 0; shard < shards.size() && state.datasets().containsKey(DATASET); shard++) {
                shards.get(shard).fence(orders());
                work(shard);
            }
        }
        return this;
    }

    Scenario join(String router) {
        input(new Input.Join(router, "http://" + router));
        return this;
    }

    Scenario confirm(String router) {
        return confirm(router, routes().epoch());
    }

    Scenario confirm(String router, Epoch epoch) {
        input(new Input.Confirm(Map.of(router, Map.of(DATASET, epoch))));
        return this;
    }

    DatasetOrders orders() {
        return Views.orders(state).datasets().getFirst();
    }

    DatasetRoutes routes() {
        return Views.routing(state).datasets().get(DATASET);
    }

    Progress progress() {
        return new Progress() {
            @Override
            public Optional<Heard> of(String dataset, int shard) {
                return Optional.ofNullable(heard.get(shard));
            }

            @Override
            public Optional<Heard> ofIndex(String index, int shard) {
                return Optional.ofNullable(heardOfIndex.get(shard));
            }
        };
    }

    Statuses statuses() {
        return new Statuses(state, progress(), now);
    }

    MigrationStatus status() {
        return statuses().migration(SPLIT);
    }

    List<String> actions() {
        return state.audit().history(null).entries().stream()
                .map(History.Entry::action)
                .toList();
    }
}
