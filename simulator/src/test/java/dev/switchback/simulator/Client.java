package dev.switchback.simulator;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.SliceId;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.DataRequest;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.RecordResult;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.protocol.spec.Link;
import dev.switchback.simulator.stores.Items;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Sends one request at a time, as its router would, and has each reply checked. It never retries a write. */
final class Client {
    /** With one shard or two, keys this far apart share a slice. */
    static final int SAME_SLICE = 32;

    static final List<Integer> KEYS = List.of(0, 1, 2, 3, 18, 19, 32, 33, 34, 35);

    private final World world;
    private final Run run;
    private final Router router;

    Client(World world, Router router) {
        this.world = world;
        this.run = world.run;
        this.router = router;
    }

    void actAtRandom() {
        int key = run.pick(run.chance(0.5) ? KEYS : KEYS.subList(0, 2));
        int dice = run.random.nextInt(100);
        if (dice < 4 && world.shape.move()) {
            list(key);
        } else if (dice < 40) {
            get(key);
        } else if (dice < 75) {
            put(List.of(key));
        } else if (dice < 82) {
            put(KEYS.contains(key + SAME_SLICE) ? List.of(key, key + SAME_SLICE) : List.of(key));
        } else if (dice < 88 || !world.shape.move()) {
            delete(key);
        } else {
            transact(key, run.chance(0.5) ? world.nextValue() : null);
        }
    }

    /** These two return whether there was an answer. */
    boolean get(int key) {
        return send(List.of(key), Operation.Kind.GET);
    }

    boolean put(List<Integer> keys) {
        return send(keys, Operation.Kind.PUT);
    }

    void delete(int key) {
        send(List.of(key), Operation.Kind.DELETE);
    }

    private boolean send(List<Integer> keys, Operation.Kind kind) {
        DatasetRoutes routes = router.routes();
        int first = keys.getFirst();
        SliceId slice = routes.slicing().sliceOf(Items.key(first));
        Route route = routes.routeOf(slice);
        List<Attempt> attempts = keys.stream()
                .map(key ->
                        attempt(key, kind != Operation.Kind.GET, kind == Operation.Kind.PUT ? world.nextValue() : null))
                .toList();
        List<Operation> operations = attempts.stream()
                .map(each -> new Operation(
                        kind,
                        Items.key(each.key),
                        route.epoch(),
                        each.value == null ? null : Items.record(each.key, each.value),
                        null,
                        null))
                .toList();
        Host host = hostFor(routes, slice);
        keys.forEach(key -> run.timeline.noteOn(key, "sends", operations, "to", host.name));
        DataRequest request = new DataRequest(Items.DATASET, slice.shard(), operations, route.authority());
        DataReply reply = host.call(agent -> agent.serve(request));
        keys.forEach(key -> run.timeline.noteOn(key, "gets", reply));
        return switch (reply) {
            case DataReply.Pass _, DataReply.Decided _ -> throw new AssertionError("only the SQL port is told that");
            case DataReply.Served(List<RecordResult> results) -> {
                IntStream.range(0, keys.size()).forEach(i -> served(attempts.get(i), route.epoch(), results.get(i)));
                yield true;
            }
            case DataReply.Stale stale -> {
                run.reached.add("reply stale");
                attempts.forEach(Attempt::refuse);
                router.learn(routes, slice, stale.routes());
                yield false;
            }
            case DataReply.Failed(Problem problem) -> {
                failed(attempts, problem);
                if (problem.status() == 404) {
                    attempts.getFirst().register.read(attempts.getFirst().sent, null);
                }
                yield problem.status() == 404;
            }
        };
    }

    private void served(Attempt attempt, Epoch epoch, RecordResult result) {
        String value = result.record() == null ? null : Items.valueOf(result.record());
        attempt.register.shown(attempt.sent, epoch, result.version(), value);
        if (attempt.write == null) {
            attempt.register.read(attempt.sent, value);
        } else {
            attempt.register.acknowledged(attempt.write);
        }
        world.requireInBothStores(attempt.key, result.version());
    }

    private void failed(List<Attempt> attempts, Problem problem) {
        run.reached.add("reply " + problem.status() + " " + problem.code());
        if (problem.status() != 504) {
            attempts.forEach(Attempt::refuse);
        }
    }

    /** The link of this record, in a move. It checks only the records that are there. */
    void list(int key) {
        DatasetRoutes routes = router.routes();
        if (routes.slicing().target() == null) {
            return;
        }
        SliceId slice = routes.slicing().sliceOf(Items.key(key));
        List<Epoch> epochs = routes.shards().get(slice.shard()).routes().stream()
                .map(Route::epoch)
                .toList();
        Map<Integer, Attempt> attempts =
                KEYS.stream().collect(Collectors.toMap(each -> each, each -> attempt(each, false, null)));
        ListRequest request =
                new ListRequest(Items.DATASET, slice.shard(), epochs, null, KEYS.size(), routes.shapedAt());
        if (hostFor(routes, slice).call(agent -> agent.serve(request)) instanceof DataReply.Served page) {
            run.reached.add("list served");
            for (RecordResult result : page.results()) {
                int listed = Items.id(result.key());
                run.timeline.noteOn(listed, "is listed as", result);
                served(
                        attempts.get(listed),
                        epochs.get(routes.slicing().sliceOf(result.key()).bucket()),
                        result);
            }
        }
    }

    /** Reads the record by SQL and, unless the value is null, writes it. */
    void transact(int key, String value) {
        DatasetRoutes routes = router.routes();
        SliceId slice = routes.slicing().sliceOf(Items.key(key));
        Link link = routes.slicing().link(slice.shard());
        LayoutId authority = routes.routeOf(slice).authority();
        boolean old = routes.layout(authority)
                .filter(layout -> layout.store().equals(Items.OLD_STORE))
                .isPresent();
        List<Machine> store = world.store(old);
        Machine machine = store.get((old ? link.from() : link.to()) % store.size());
        Attempt attempt = attempt(key, value != null, value);
        SqlSession.Outcome outcome = new SqlSession(
                        world, machine, authority, slice.shard(), () -> hostFor(routes, slice))
                .transact(key, value);
        run.timeline.noteOn(key, "gets", outcome);
        switch (outcome) {
            case SqlSession.Outcome.Done(String found) when value == null -> attempt.register.read(attempt.sent, found);
            case SqlSession.Outcome.Done _ -> attempt.register.acknowledged(attempt.write);
            case SqlSession.Outcome.Refused(String why) -> {
                run.reached.add("SQL refused: " + why);
                attempt.refuse();
            }
            case SqlSession.Outcome.Unknown(String why) -> run.reached.add("SQL unknown: " + why);
        }
    }

    private Host hostFor(DatasetRoutes routes, SliceId slice) {
        List<String> ranked = routes.shards().get(slice.shard()).agents();
        return world.hosts.stream()
                .filter(host -> !ranked.isEmpty() && host.url().equals(ranked.getFirst()) && run.chance(0.7))
                .findAny()
                .orElseGet(() -> run.pick(world.hosts));
    }

    private Attempt attempt(int key, boolean writes, String value) {
        Register register = world.registers.get(key);
        return new Attempt(key, value, register, register.send(), writes ? register.write(value) : null);
    }

    /** One operation. A read has no {@code write}. */
    private record Attempt(int key, String value, Register register, Register.Sent sent, Register.Write write) {
        void refuse() {
            if (write != null) {
                register.refused(write);
            }
        }
    }
}
