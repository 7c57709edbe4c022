package dev.switchback.controller.raft;

import dev.switchback.core.state.State;
import dev.switchback.protocol.Done;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.UnaryOperator;

/**
 * Starts a new generation where the last has lost its majority.
 *
 * <p>{@link Census#doubt} says whether the best disk holds every confirmed command. Two censuses in a row that find the
 * same ids waiting show a moment at which no majority ran Raft. Any other founding that can still get a majority has to
 * get it from those same ids, and an id runs in one group only. spec/rejoin.pml is the model.
 */
public final class Founding {
    private static final long LEAP = 1_000_000;

    private final Seat seat;
    private final Peers peers;

    public Founding(Seat seat, Peers peers) {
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
    public void despiteDoubt(Census first, UnaryOperator<State> record) {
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
        Presence self = census.self();
        Pledge pledge =
                new Pledge(nextNumber(census, inDoubt), inDoubt ? self.members().keySet() : census.founders());
        Map<String, String> ids = new TreeMap<>();
        census.heard().forEach(member -> ids.put(member.name(), pledgedId(self, member, pledge)));
        if (!allWaiting().heardIds().containsAll(ids.values())) {
            throw Seat.changed();
        }
        Map<String, String> founders = new TreeMap<>();
        for (String name : pledge.voters()) {
            // No process has a fresh id. It keeps the place of a voter that was not heard.
            founders.put(
                    ids.getOrDefault(name, RaftIds.fresh(name)),
                    Objects.requireNonNull(self.members().get(name)));
        }
        Generation generation = new Generation(pledge.generation(), UUID.randomUUID(), founders);
        seat.take(Objects.requireNonNull(ids.get(self.name())), new Generation.Origin(generation, record.apply(state)));
    }

    private static long nextNumber(Census census, boolean inDoubt) {
        long last = census.bestDisk()
                .map(Presence::saved)
                .map(SavedLog.Position::generation)
                .orElse(0L);
        // A disk that was not heard of may turn up later, and must rank below what was confirmed meanwhile.
        long number =
                inDoubt || last == Backups.GENERATION ? Math.max(last + LEAP, System.currentTimeMillis()) : last + 1;
        for (Presence member : census.heard()) {
            if (member.pledge() != null) {
                number = Math.max(number, member.pledge().generation() + 1);
            }
        }
        return number;
    }

    private String pledgedId(Presence self, Presence member, Pledge pledge) {
        if (member.equals(self)) {
            return seat.pledge(self.id(), pledge);
        }
        return member.pledge() == null ? member.id() : MembersApi.pledge(peers, member, pledge);
    }

    private Census allWaiting() {
        Census census = peers.census(seat.presence());
        if (!census.heard().stream().allMatch(Presence::waits)) {
            throw Seat.changed();
        }
        return census;
    }
}
