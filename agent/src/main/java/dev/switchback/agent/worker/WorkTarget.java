package dev.switchback.agent.worker;

import dev.switchback.stores.api.Sessions;
import dev.switchback.stores.api.Watch;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * What a {@link Worker} works on: a shard, a link of a move, or a shard's part of an index. Each step starts from the latest
 * look, and must be safe to repeat.
 */
public interface WorkTarget {

    /** The parts of the orders that ask for work. A failure under earlier ones says nothing about these. */
    Object asked();

    /** Takes one look, and tells {@link Worker#looked}. Empty while there is something to do. */
    Optional<Rest.Settled> look();

    /** They stand in for the looks while there is nothing to do. */
    List<Watch> watches();

    /** Whether this agent has met something that a look should mend or tell of. It must not wait. */
    boolean callsForLook();

    /** Brings the store up to the orders. */
    void apply() throws InterruptedException;

    /** Takes the next step of the copy or of verification. */
    void fill() throws InterruptedException;

    /** Until the next {@link #fill}, unless a look comes first. */
    Duration fillInterval();

    /** One turn of the work that goes on beside the steps. */
    void tend() throws InterruptedException;

    /** Until the next turn, unless a look comes first. */
    Duration tendInterval();

    /** Whether the orders name a layout that could need filling. */
    boolean hasLayoutToFill();

    /** Those that a step may have to wait for. */
    Sessions sessions();

    /** Whether the operator lets {@link #apply} end the sessions in its way. */
    boolean mayCancel();

    /** As {@link dev.switchback.stores.api.Shard#probe}. */
    Duration probe();

    Duration replicaLag();

    /** By default it shares none. */
    default LookBudget lookBudget() {
        return new LookBudget(System::nanoTime);
    }
}
