package dev.switchback.simulator;

import dev.switchback.protocol.data.Seal;
import dev.switchback.protocol.data.Sealed;
import dev.switchback.simulator.fibers.Scheduler;
import dev.switchback.stores.api.Committer;
import dev.switchback.stores.api.Held;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** The sessions that hold sealed transactions on the new servers, and the idle timeout that ends them. */
final class Holders {
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(4);
    private static final Duration FOREVER = Duration.ofDays(1);

    private final Run run;
    private final boolean serial;
    private final List<Session> open = new ArrayList<>();

    private static final class Session {
        final Machine machine;
        final Seal seal;
        boolean landed;

        Session(Machine machine, Seal seal) {
            this.machine = machine;
            this.seal = seal;
        }
    }

    /** @param serial nothing else reaches a server while a transaction is held there */
    Holders(Run run, boolean serial) {
        this.run = run;
        this.serial = serial;
    }

    /** Comes before each call to a server but those that end a held transaction. */
    void awaitTurn(Machine machine) {
        if (serial) {
            run.scheduler.await(() -> open.stream().noneMatch(session -> session.machine.equals(machine)), FOREVER);
        }
    }

    void noteLanded(Seal seal) {
        open.stream().filter(session -> session.seal.equals(seal)).forEach(session -> session.landed = true);
    }

    /**
     * Stands between a store and a holder.
     *
     * @param kind of holder, for the names of the branches
     * @param wire takes each named step from the holder to the server
     */
    Committer watch(String kind, Machine machine, BiConsumer<String, Runnable> wire, Committer holder) {
        return held -> {
            Sealed sealed = held.sealed();
            Session session = new Session(machine, sealed.seal());
            open.add(session);
            run.start(machine.name, () -> endIfIdle(kind, session));
            try {
                holder.commit(new Remote(sealed, held, wire));
            } finally {
                if (open.remove(session) && Scheduler.node().isDead() && session.landed) {
                    run.reached.add(kind + " holder killed between landing and commit");
                }
            }
        };
    }

    private void endIfIdle(String kind, Session session) {
        if (!run.scheduler.await(() -> !open.contains(session), IDLE_TIMEOUT)) {
            run.timeline.note(session.machine.name, "ends the idle session of", session.seal);
            if (session.landed) {
                run.reached.add(kind + " holder paused between landing and commit");
            }
            session.machine.server.endSession(session.seal);
            open.remove(session);
        }
    }

    private record Remote(Sealed sealed, Held held, BiConsumer<String, Runnable> wire) implements Held {
        @Override
        public void commit() {
            wire.accept("commit", held::commit);
        }

        @Override
        public void rollBack() {
            wire.accept("rollBack", held::rollBack);
        }
    }
}
