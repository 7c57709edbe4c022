package dev.switchback.lab.bench;

import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.job.Operator;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.load.Waiting;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;

/** Kills a router, an agent, the leader and a shard's primary in turn, and starts each again before the next. */
final class Kills {
    /** For a request that no one shard serves. */
    static final int NO_SHARD = -1;

    /** Why a request failed, as far as a client can tell. */
    enum Cause {
        IN_FLIGHT,
        DEAD_SHARD,
        OTHER
    }

    /**
     * @param began when the process was frozen
     * @param dead when it had ended
     * @param back when its successor was ready
     * @param watched when the load had had its time to recover
     */
    record Kill(String victim, int shard, long began, long dead, long back, long watched) {
        boolean met(Exchange request) {
            return request.done() >= began && request.scheduled() < watched;
        }

        Cause causeOf(Exchange failed, int itsShard) {
            if (shard == NO_SHARD) {
                return failed.sent() <= dead ? Cause.IN_FLIGHT : Cause.OTHER;
            }
            return itsShard == shard && failed.sent() <= back ? Cause.DEAD_SHARD : Cause.OTHER;
        }
    }

    private final Rig rig;
    private final Operator operator;
    private final Duration watch;
    private final List<Kill> kills = new CopyOnWriteArrayList<>();

    /** Each victim stays dead for {@code watch}, and the next is killed as long after its return. */
    Kills(Rig rig, Operator operator, Duration watch) {
        this.rig = rig;
        this.operator = operator;
        this.watch = watch;
    }

    /** {@code when} goes into the victims' names. */
    void killEach(String when) {
        int shard = Math.floorMod(rig.employees().seed(), rig.shards().count());
        Waiting.sleep(watch);
        kill(when + "_router", operator.cluster().routers().getFirst().name(), NO_SHARD);
        kill(when + "_agent", operator.cluster().agents().getFirst().name(), NO_SHARD);
        kill(when + "_leader", Objects.requireNonNull(operator.cluster().leader()), NO_SHARD);
        kill(when + "_primary", DirectShards.MAIN + "-" + shard, shard);
    }

    List<Kill> kills() {
        return List.copyOf(kills);
    }

    /** The first kill that the request met. */
    Optional<Kill> metBy(Exchange request) {
        return kills.stream().filter(kill -> kill.met(request)).findFirst();
    }

    private void kill(String victim, String process, int shard) {
        Bench.progress("  killing " + process);
        long began = System.nanoTime();
        rig.kill(process);
        long dead = System.nanoTime();
        Waiting.sleep(watch);
        rig.restartWhatIsDown();
        long back = System.nanoTime();
        Waiting.sleep(watch);
        kills.add(new Kill(victim, shard, began, dead, back, System.nanoTime()));
    }
}
