package dev.switchback.controller.raft;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.operator.Members;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Who answered when one controller called them all, and what follows from that.
 *
 * @param all includes {@code self}
 */
public record Census(Presence self, List<Presence> all) {
    private static final String OVERRIDE = "run: switchback controllers recover";

    public Optional<Presence> leader() {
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
    public List<Presence> heard() {
        return all.stream()
                .filter(other -> other.members().equals(self.members()))
                .toList();
    }

    public Set<String> heardIds() {
        return heard().stream().map(Presence::id).collect(Collectors.toSet());
    }

    /** Whether enough of some group's voters still run for it to elect a leader. */
    public boolean canElect() {
        Set<String> running = all.stream().map(Presence::id).collect(Collectors.toSet());
        return all.stream()
                .anyMatch(one -> one.votes() && one.voters().stream().allMatch(ids -> isMajority(running, ids)));
    }

    /** Whether a majority has a leader without this controller. */
    boolean othersAreReady() {
        return isMajority(
                namesOf(heard().stream()
                        .filter(one -> one.ready() && !one.equals(self))
                        .toList()),
                self.members().keySet());
    }

    public boolean heardMajority() {
        return isMajority(namesOf(heard()), self.members().keySet());
    }

    /** The controller whose disk reaches furthest. Only those that wait have read theirs. */
    Optional<Presence> bestDisk() {
        return heard().stream()
                .filter(other -> other.saved() != null)
                .max(Comparator.comparing(other -> Objects.requireNonNull(other.saved()), SavedLog.Position.ORDER));
    }

    /** The names that the next generation gives a vote. Only a founding that hears everyone may change them. */
    Set<String> founders() {
        return heard().size() == self.members().size() ? self.members().keySet() : lastVoters();
    }

    boolean isFirstFounder() {
        return namesOf(heard()).stream()
                .filter(founders()::contains)
                .findFirst()
                .equals(Optional.of(self.name()));
    }

    /** Whether what that many voters commit is on a majority of all the members' disks. */
    boolean quorumIsMajority(int voters) {
        return quorumOf(voters) * 2 > self.members().size();
    }

    private static int quorumOf(int voters) {
        return voters / 2 + 1;
    }

    private boolean isQuorate(Set<String> voters) {
        return !voters.isEmpty() && self.members().keySet().containsAll(voters) && quorumIsMajority(voters.size());
    }

    /** By the best disk. While some still run Raft it is only a forecast, and a founding asks again once they wait. */
    private Set<String> lastVoters() {
        Set<String> running = RaftIds.namesOf(
                heard().stream().flatMap(one -> one.voters().stream()).flatMap(Set::stream));
        return running.isEmpty()
                ? bestDisk().map(Presence::saved).map(SavedLog.Position::voters).orElse(Set.of())
                : running;
    }

    /**
     * Whether nothing can have been committed without a member that was heard and whose disk is whole. One that kept
     * running has a whole disk, and so has one of any more than a minority.
     */
    private boolean hearsEveryQuorum() {
        Set<String> voters = lastVoters();
        List<Presence> heardVoters =
                heard().stream().filter(one -> voters.contains(one.name())).toList();
        int quorum = quorumOf(voters.size());
        int unheard = voters.size() - heardVoters.size();
        long keptRunning = heardVoters.stream()
                .filter(one -> one.keptRunning() && !one.damaged())
                .count();
        return isQuorate(voters)
                && heardVoters.size() >= quorum
                && heardVoters.stream().noneMatch(one -> mayHaveBeenSucceeded(one, voters))
                && (voters.size() - keptRunning < quorum
                        || quorum - unheard > (self.members().size() - 1) / 2);
    }

    private boolean mayHaveBeenSucceeded(Presence voter, Set<String> voters) {
        Pledge pledge = voter.pledge();
        return pledge == null
                || (!pledge.voters().equals(voters)
                        && heard().stream().allMatch(one -> one.latestGeneration() < pledge.generation()));
    }

    /** Why the best of the disks that were heard of may lack a confirmed command, if it may. */
    public Optional<Blocker> doubt() {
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
        if (!silent.isEmpty() && !hearsEveryQuorum()) {
            return Optional.of(Blocker.of(
                    "controller_silent",
                    "no answer from " + String.join(", ", silent)
                            + ", and the rest have no majority, since one that has restarted cannot vouch for its"
                            + " disk; control steps wait, and running routers and agents go on serving",
                    "start what is down, with an empty folder if its disk is lost; failing that, " + OVERRIDE));
        }
        Set<String> restored = namesOf(heard().stream()
                .filter(other -> other.saved() != null && other.saved().generation() == Backups.GENERATION)
                .toList());
        if (!restored.isEmpty()
                && best.filter(saved -> saved.generation() != Backups.GENERATION)
                        .isPresent()) {
            return Optional.of(Blocker.of(
                    "backup_outranked",
                    String.join(", ", restored) + " had a backup restored, and another has a log of its own",
                    "restore the backup on every controller, or empty the folders that hold it"));
        }
        Set<String> lost = namesOf(heard().stream()
                .filter(other -> other.waits() && (other.saved() == null || other.damaged()))
                .toList());
        boolean firstStart = best.isEmpty() && heard().stream().noneMatch(Presence::damaged);
        if (!firstStart && isMajority(lost, isQuorate(holders) ? self.members().keySet() : holders)) {
            return Optional.of(Blocker.of(
                    "disks_lost",
                    "the folders of " + String.join(" and ", lost)
                            + " are empty or damaged, so confirmed commands may be missing",
                    "start them with their own folders; if those are lost, "
                            + (bestDisk().isPresent() ? OVERRIDE : "restore a backup")));
        }
        return Optional.empty();
    }

    public List<Members.Member> members() {
        return new TreeMap<>(self.members())
                .entrySet().stream()
                        .map(member -> new Members.Member(
                                member.getKey(),
                                member.getValue(),
                                at(member.getKey(), member.getValue())
                                        .map(Presence::role)
                                        .orElse(Members.Role.SILENT)))
                        .toList();
    }

    public Optional<Presence> at(String name, String address) {
        return all.stream()
                .filter(one -> one.name().equals(name) && Peers.addressOf(one).equals(address))
                .findAny();
    }

    private static Set<String> namesOf(List<Presence> some) {
        return some.stream().map(Presence::name).collect(Collectors.toCollection(TreeSet::new));
    }

    private static boolean isMajority(Set<String> some, Collection<String> of) {
        return of.stream().filter(some::contains).count() * 2 > of.size();
    }
}
