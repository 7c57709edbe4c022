package dev.switchback.controller;

import dev.switchback.protocol.Blocker;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Who answered when one controller called them all, and what follows from that.
 *
 * @param all includes {@code self}
 */
record Census(Presence self, List<Presence> all) {
    private static final String OVERRIDE = "run: switchback controllers recover";

    Optional<Presence> leader() {
        return all.stream().filter(Presence::leads).max(Comparator.comparingLong(Census::generationOf));
    }

    /** One that runs a generation of which this controller is a founder. */
    Optional<Presence> cofounder() {
        return all.stream()
                .filter(other -> other.generation() != null
                        && other.generation().founders().containsKey(self.id()))
                .max(Comparator.comparingLong(Census::generationOf));
    }

    static long generationOf(Presence presence) {
        return presence.generation() == null ? -1 : presence.generation().number();
    }

    /** Those that agree with this one on the members and their addresses, which makes each name one process. */
    List<Presence> heard() {
        return all.stream()
                .filter(other -> other.members().equals(self.members()))
                .toList();
    }

    Set<String> heardIds() {
        return heard().stream().map(Presence::id).collect(Collectors.toSet());
    }

    /** Whether enough of some group's voters still run for it to elect a leader. */
    boolean canElect() {
        Set<String> running = all.stream().map(Presence::id).collect(Collectors.toSet());
        return all.stream()
                .anyMatch(one -> one.votes() && one.voters().stream().allMatch(ids -> isMajority(running, ids)));
    }

    boolean heardMajority() {
        return isMajority(namesOf(heard()), self.members().keySet());
    }

    /** The controller whose disk reaches furthest. Only those that wait have read theirs. */
    Optional<Presence> bestDisk() {
        return heard().stream()
                .filter(other -> other.saved() != null)
                .max(Comparator.comparing(other -> Objects.requireNonNull(other.saved()), SavedLog.Position.ORDER));
    }

    /** Why the best of the disks that were heard of may lack a confirmed command, if it may. */
    Optional<Blocker> doubt() {
        Optional<SavedLog.Position> best = bestDisk().map(Presence::saved).filter(saved -> !saved.blank());
        Set<String> holders = best.map(SavedLog.Position::members)
                .filter(names -> !names.isEmpty())
                .orElse(self.members().keySet());
        Set<String> silent = new TreeSet<>(self.members().keySet());
        silent.addAll(holders);
        silent.removeAll(namesOf(heard()));
        Set<String> disagreeing = namesOf(all);
        disagreeing.retainAll(silent);
        if (!disagreeing.isEmpty()) {
            return Optional.of(Blocker.of(
                    "peers_differ",
                    self.name() + " and " + String.join(", ", disagreeing) + " disagree on the controllers' addresses",
                    "restart them with the same --peers"));
        }
        if (!silent.isEmpty()) {
            return Optional.of(Blocker.of(
                    "controller_silent",
                    "there is no majority of voters, and no answer from " + String.join(", ", silent)
                            + "; a controller that has restarted cannot vouch for its own disk",
                    "start what is down, with an empty folder if its disk is lost; failing that, " + OVERRIDE));
        }
        Set<String> empty = namesOf(heard().stream()
                .filter(other -> other.waits() && other.saved() == null)
                .toList());
        if (best.isPresent() && isMajority(empty, holders)) {
            return Optional.of(Blocker.of(
                    "disks_lost",
                    String.join(" and ", empty) + " have empty folders, so the rest may lack confirmed commands",
                    "start them with their own folders; if those are lost, " + OVERRIDE));
        }
        return Optional.empty();
    }

    private static Set<String> namesOf(List<Presence> some) {
        return some.stream().map(Presence::name).collect(Collectors.toCollection(TreeSet::new));
    }

    private static boolean isMajority(Set<String> some, Collection<String> of) {
        return of.stream().filter(some::contains).count() * 2 > of.size();
    }
}
