package dev.switchback.controller;

import dev.switchback.core.state.State;
import dev.switchback.protocol.Done;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.UnaryOperator;

/**
 * Starts a new generation where the last has lost its majority.
 *
 * <p>A confirmed command is on a majority of the disks, so the best of them all holds it unless a majority are old. Two
 * censuses in a row that find the same ids waiting show a moment at which nobody ran Raft. Any other founding that can
 * still get a majority has to get it from those same ids, and an id runs in one group only.
 */
final class Founding {
    private static final long LEAP = 1_000_000;

    private final Seat seat;
    private final Peers peers;

    Founding(Seat seat, Peers peers) {
        this.seat = seat;
        this.peers = peers;
    }

    /** Does nothing if the disks leave a doubt. */
    void fromEveryDisk(Census first) {
        Census census = stopAll(first);
        if (census.doubt().isEmpty()) {
            found(census, false, state -> state);
        }
    }

    /** Goes by the disks that were heard of, which must be a majority's. */
    void despiteDoubt(Census first, UnaryOperator<State> record) {
        Census census = stopAll(first);
        if (!census.heardMajority()) {
            throw Seat.changed();
        }
        found(census, true, record);
    }

    private Census stopAll(Census census) {
        for (Presence member : census.heard()) {
            if (member.id().equals(census.self().id())) {
                seat.leave(member.id());
            } else if (!member.waits()) {
                MembersApi.call(peers, member, MembersApi.LEAVE, Done.class);
            }
        }
        return allWaiting();
    }

    private void found(Census census, boolean inDoubt, UnaryOperator<State> record) {
        Optional<Presence> best = census.bestDisk();
        State state = best.map(holder -> holder.equals(census.self())
                        ? seat.savedState(holder.id())
                        : MembersApi.call(peers, holder, MembersApi.SAVED, State.class))
                .orElse(State.EMPTY);
        if (!allWaiting().heardIds().equals(census.heardIds())) {
            throw Seat.changed();
        }
        Map<String, String> founders = new TreeMap<>();
        census.self()
                .members()
                .forEach((name, address) -> founders.put(
                        census.heardIds().stream()
                                .filter(id -> RaftIds.nameOf(id).equals(name))
                                .findAny()
                                // No process has this id. It keeps the place of a member that was not heard.
                                .orElseGet(() -> RaftIds.fresh(name)),
                        address));
        long last = best.map(Presence::saved).map(SavedLog.Position::generation).orElse(0L);
        // A disk that was not heard of may turn up later, and must rank below what was confirmed meanwhile.
        long number =
                inDoubt || last == Backups.GENERATION ? Math.max(last + LEAP, System.currentTimeMillis()) : last + 1;
        Generation generation = new Generation(number, UUID.randomUUID(), founders);
        seat.take(census.self().id(), new Generation.Origin(generation, record.apply(state)));
    }

    private Census allWaiting() {
        Census census = peers.census(seat.presence());
        if (!census.heard().stream().allMatch(Presence::waits)) {
            throw Seat.changed();
        }
        return census;
    }
}
