package dev.switchback.core.state;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.MoveFacts;
import dev.switchback.protocol.orders.ShardFacts;
import java.util.List;
import java.util.Objects;

/** One shard of a dataset: what it should hold, and what it was last seen to hold. */
public record ShardRecord(int number, Intent intent, Sighting seen, Attained attained) {
    public ShardRecord {
        attained = Objects.requireNonNullElse(attained, Attained.NOTHING);
    }

    public ShardRecord(int number, Intent intent, Sighting seen) {
        this(number, intent, seen, Attained.NOTHING);
    }

    /** Whether the store has applied the latest intent, and is open for routed traffic. */
    public boolean reported() {
        ShardFacts facts = seen.facts();
        return facts != null
                && facts.admitted()
                && seen.releasedAt().equals(Epoch.NONE)
                && facts.epoch().equals(intent.epoch())
                && facts.routes().equals(intent.routes());
    }

    /** Whether the store holds an epoch that the log never gave it. */
    public boolean aheadOfLog() {
        return seen.facts() != null && seen.facts().epoch().isAfter(intent.epoch());
    }

    /** Whether the store held nothing of ours when an agent that knew the latest intent looked. */
    public boolean released() {
        return !intent.epoch().isAfter(seen.releasedAt());
    }

    /** Whether the store has reported the latest intent, and holds this layout and no other. */
    public boolean holdsOnly(LayoutId layout) {
        ShardFacts facts = seen.facts();
        return facts != null
                && reported()
                && facts.mirror() == null
                && facts.layout().equals(layout);
    }

    /** Whether this link has reported the latest intent, and its authority no longer mirrors. */
    public boolean alone() {
        ShardFacts facts = seen.facts();
        return facts != null
                && reported()
                && facts.move() != null
                && facts.move().alone();
    }

    /** Whether this link has reported the latest intent, and its mirror lacks no write. */
    public boolean mirrored() {
        MoveFacts move = seen.facts() == null ? null : seen.facts().move();
        return move != null && reported() && !move.alone() && !move.suspended();
    }

    /** The servers of this link, which it must be. */
    public Servers servers() {
        return Objects.requireNonNull(seen.servers(), "not a link");
    }

    /** Who has just written this link's old store by direct SQL. */
    public List<String> unwrappedWriters() {
        MoveFacts move = seen.facts() == null ? null : seen.facts().move();
        return move == null ? List.of() : move.writers();
    }

    /** How far this new layout has come here. Facts about an earlier migration's layout count for nothing. */
    public MirrorFacts mirror(LayoutId layout) {
        MirrorFacts mirror = seen.facts() == null ? null : seen.facts().mirror();
        return mirror != null && mirror.layout().equals(layout) ? mirror : MirrorFacts.untouched(layout);
    }

    /** How many of the routes name this authority. */
    public static int count(List<Route> routes, LayoutId authority) {
        return (int) routes.stream()
                .filter(route -> route.authority().equals(authority))
                .count();
    }
}
