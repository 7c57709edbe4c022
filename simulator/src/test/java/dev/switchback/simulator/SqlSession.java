package dev.switchback.simulator;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.PortRequest;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.data.SqlTicket;
import dev.switchback.protocol.data.Verdict;
import dev.switchback.simulator.fibers.Node;
import dev.switchback.simulator.fibers.Scheduler;
import dev.switchback.simulator.stores.Items;
import dev.switchback.simulator.stores.Server;
import dev.switchback.stores.api.Held;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One transaction, run as a router's SQL port runs it. It has a node of its own, so that it can be killed or paused anywhere. */
final class SqlSession {
    private static final int TRIES = 4;
    private static final Duration FOREVER = Duration.ofDays(1);

    private final World world;
    private final Run run;
    private final Machine machine;
    private final LayoutId layout;
    private final int link;
    private final Supplier<Host> agents;
    private final Node node = new Node("port");

    /** What its client hears. */
    sealed interface Outcome {
        record Done(String found) implements Outcome {}

        record Refused(String why) implements Outcome {}

        record Unknown(String why) implements Outcome {}
    }

    SqlSession(World world, Machine machine, LayoutId layout, int link, Supplier<Host> agents) {
        this.world = world;
        this.run = world.run;
        this.machine = machine;
        this.layout = layout;
        this.link = link;
        this.agents = agents;
    }

    /** Reads the record and, unless the value is null, writes it. */
    Outcome transact(int key, String value) {
        CompletableFuture<Outcome> outcome = new CompletableFuture<>();
        run.scheduler.start(node, () -> outcome.complete(serve(key, value)));
        run.scheduler.await(() -> outcome.isDone() || node.isDead(), FOREVER);
        return outcome.getNow(new Outcome.Unknown("killed"));
    }

    private Outcome serve(int key, String value) {
        run.travel();
        world.network.holders.awaitTurn(machine);
        Server.Transaction transaction;
        try {
            transaction = machine.server.transact(
                    new Server.Work(
                            world.store(machine.isOld).indexOf(machine),
                            machine.isOld ? Items.OLD : Items.NEW,
                            key,
                            value,
                            !world.stores.isSerial() && run.chance(0.5)),
                    world.network.holding("SQL", node.name(), machine, this::hold));
        } catch (StoreException e) {
            return e.kind() == StoreException.Kind.LOST ? new Outcome.Unknown(e.code()) : new Outcome.Refused(e.code());
        }
        run.timeline.noteOn(key, "commits SQL on", machine.name, "that found", transaction.found(), "and wrote", value);
        for (var mirrored : transaction.mirrored().entrySet()) {
            DataReply reply = machine.isOld
                    ? settle(mirrored.getKey(), mirrored.getValue(), transaction.id())
                    : value == null ? ask(mirrored.getKey(), mirrored.getValue(), new PortRequest.Vouch()) : null;
            if (reply instanceof DataReply.Failed(Problem problem)) {
                return value == null ? new Outcome.Refused(problem.code()) : new Outcome.Unknown(problem.code());
            }
            if (reply != null && !(reply instanceof DataReply.Served)) {
                return new Outcome.Refused("stale");
            }
        }
        return new Outcome.Done(transaction.found());
    }

    private void hold(Held held) {
        List<Epoch> stamps = held.sealed().seal().stamps();
        DataReply reply = ask(link, stamps, new PortRequest.Land(held.sealed()));
        if (reply instanceof DataReply.Failed(Problem problem) && problem.status() == 503) {
            reply = new DataReply.Decided(new Verdict.No(Verdict.Cause.UNAVAILABLE, "40001", problem.detail()));
        }
        for (int tries = 1; tries < TRIES && !(reply instanceof DataReply.Decided); tries++) {
            run.reached.add("SQL holder asks another agent");
            reply = ask(link, stamps, new PortRequest.Decide(held.sealed().seal()));
        }
        switch (reply instanceof DataReply.Decided(Verdict verdict) ? verdict : new Verdict.Unknown("silence")) {
            case Verdict.Yes _ -> {
                strikeByChance();
                held.commit();
            }
            case Verdict.No no -> {
                try {
                    held.rollBack();
                } catch (StoreException alreadyOver) {
                    // Its one landing has failed.
                }
                throw new StoreException(StoreException.Kind.FAILED, no.cause().name(), no.message(), null);
            }
            case Verdict.NotLanded _ -> {
                held.rollBack();
                throw new StoreException(StoreException.Kind.FAILED, "not landed", "", null);
            }
            case Verdict.Unknown(String why) ->
                throw new StoreException(StoreException.Kind.LOST, "undecided", why, null);
        }
    }

    private void strikeByChance() {
        if (!run.calm && run.chance(0.15)) {
            boolean kills = run.chance(0.5);
            run.timeline.note("FAULT", "an SQL holder is", kills ? "killed" : "paused");
            if (kills) {
                Scheduler.node().kill();
            }
            run.sleep(300, 10_000);
        }
    }

    private DataReply ask(int ofLink, List<Epoch> epochs, PortRequest.Question question) {
        return agents.get().call(agent -> agent.serve(new PortRequest(Items.DATASET, ofLink, epochs, question)));
    }

    /** A reader asks as a probe does. Otherwise it would be answered, while the new store is down, with what may not have settled. */
    private DataReply settle(int ofLink, List<Epoch> epochs, long id) {
        SettleRequest request =
                new SettleRequest(Items.DATASET, layout, new SqlTicket.Part(ofLink, epochs), id, id == 0);
        for (int tries = 1; ; tries++) {
            DataReply reply = agents.get().call(agent -> agent.serve(request));
            if (tries == TRIES || !(reply instanceof DataReply.Failed(Problem problem) && problem.status() == 503)) {
                return reply;
            }
            run.sleep(10, 500);
        }
    }
}
