package dev.switchback.controller.decide;

import dev.switchback.controller.raft.Replica;
import dev.switchback.controller.raft.Seat;
import dev.switchback.core.migration.NewPartitions;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.CommandRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the leader, runs {@code amend} for a move whose tables have gained partitions. */
public final class PartitionKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionKeeper.class);
    private static final Duration TICK = Duration.ofSeconds(1);

    /** A job that has yet to reach the other shards would fail there, if the amendment had made its partition first. */
    private static final Duration FOR_THE_OTHER_SHARDS = Duration.ofMinutes(1);

    /** Each try locks the tables for a moment, and a refusal is audited. */
    private static final Duration LONGEST_PAUSE = Duration.ofMinutes(10);

    private final Seat seat;
    private final Replica replica;
    private final Consumer<CommandRequest> commands;
    private final Map<NewPartitions, Turn> turns = new HashMap<>();

    private record Turn(long nanos, Duration pauseAfter) {
        static Turn in(Duration wait, Duration pauseAfter) {
            return new Turn(System.nanoTime() + wait.toNanos(), pauseAfter);
        }

        Turn next() {
            return in(pauseAfter, pauseAfter.compareTo(LONGEST_PAUSE) < 0 ? pauseAfter.multipliedBy(2) : pauseAfter);
        }
    }

    public PartitionKeeper(Seat seat, Replica replica, Consumer<CommandRequest> commands) {
        this.seat = seat;
        this.replica = replica;
        this.commands = commands;
    }

    /** Runs until interrupted. */
    public void run() {
        while (!Thread.currentThread().isInterrupted()) {
            List<NewPartitions> found = NewPartitions.in(replica.state());
            turns.keySet().retainAll(found);
            found.forEach(this::amendIfDue);
            replica.await(state -> !NewPartitions.in(state).equals(found), TICK);
        }
    }

    private void amendIfDue(NewPartitions found) {
        Turn turn =
                turns.computeIfAbsent(found, _ -> Turn.in(found.urgent() ? Duration.ZERO : FOR_THE_OTHER_SHARDS, TICK));
        if (!seat.leads() || turn.nanos() - System.nanoTime() > 0) {
            return;
        }
        try {
            commands.accept(found.amend(UUID.randomUUID().toString()));
        } catch (ProblemException refusal) {
            LOG.warn(
                    "{} could not be given its new partitions: {}",
                    found.migration(),
                    refusal.problem().code());
        } catch (RuntimeException bug) {
            LOG.error("could not amend {}", found.migration(), bug);
        }
        turns.put(found, turn.next());
    }
}
