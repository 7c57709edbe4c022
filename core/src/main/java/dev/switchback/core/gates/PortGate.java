package dev.switchback.core.gates;

import dev.switchback.core.state.Dataset;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.routing.DatabaseName;
import dev.switchback.protocol.routing.PortSessions;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.TableSpec;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the sessions of the routers' SQL port mean for a move's handoffs. It spares errors, and no promise rests on it: sessions come
 * and go, and a router that does not answer is left out.
 */
public record PortGate(Dataset dataset, PortSessions sessions) {
    public static final String NOT_READY = "port_not_ready";
    private static final int MOST_NAMED = 10;

    /**
     * A session cannot say which slices it will use, so it needs all of a link's in one store. That holds in doubt too, since a link that
     * is split takes no SQL for as long as the canary lasts.
     */
    public boolean keepsLinksWhole() {
        return dataset.moving()
                && (!sessions.groups().isEmpty()
                        || (sessions.incomplete() && dataset.shards().size() > 1));
    }

    /** With {@code whole}, every link is to be cut over. */
    public List<Blocker> againstCutover(boolean whole) {
        return !dataset.moving()
                ? List.of()
                : sessions.groups().stream()
                        .filter(PortSessions.Group::follows)
                        .flatMap(group -> obstacles(group, whole))
                        .distinct()
                        .limit(MOST_NAMED)
                        .toList();
    }

    /** Contract ends the names that have the old store, so it waits for those who use one for more than the dataset. */
    public List<Blocker> againstContract() {
        return !dataset.isIn(MigrationOrders.Stage.MIRRORING)
                ? List.of()
                : sessions.groups().stream()
                        .filter(group -> PortSessions.WRITES_WHAT_STAYS.equals(group.anchor()))
                        .map(group -> Blocker.of(
                                NOT_READY,
                                group.who() + " writes tables that stay, and contract ends that name",
                                "connect it to store " + dataset.store().name()
                                        + " itself, or under a dataset that stays there"))
                        .distinct()
                        .limit(MOST_NAMED)
                        .toList();
    }

    private Stream<String> namesThatContractEnds() {
        return sessions.groups().stream()
                .filter(group -> dataset.store()
                        .name()
                        .equals(DatabaseName.parse(group.database()).store()))
                .map(group -> "contract ends the name by which " + group.who() + " reaches the SQL port")
                .distinct()
                .limit(MOST_NAMED);
    }

    /** For {@code status}: who would hold up a cutover, and whom a handoff would end. */
    public List<String> notes() {
        Map<String, Integer> anchored = sessions.groups().stream()
                .filter(group -> group.follows() && group.anchor() != null)
                .collect(Collectors.toMap(
                        group -> group.who() + ", with " + group.anchor(),
                        PortSessions.Group::count,
                        Integer::sum,
                        TreeMap::new));
        Stream<String> ending = anchored.entrySet().stream()
                .limit(MOST_NAMED)
                .map(held -> "a handoff ends " + held.getValue() + (held.getValue() == 1 ? " session" : " sessions")
                        + " of the SQL port: " + held.getKey());
        boolean cutOver = dataset.slicesIntendedFor(dataset.running().layoutId()) == dataset.slices();
        return Stream.concat(
                        ending,
                        cutOver
                                ? namesThatContractEnds().filter(_ -> dataset.moving())
                                : againstCutover(true).stream().map(blocker -> "cutover will be refused: " + blocker))
                .toList();
    }

    private Stream<Blocker> obstacles(PortSessions.Group group, boolean whole) {
        String store = dataset.running().plan().store();
        Stream.Builder<Blocker> found = Stream.builder();
        if (group.loginFailure() != null) {
            found.add(
                    Blocker.of(
                            NOT_READY,
                            group.who() + " cannot log in to store " + store + ": " + group.loginFailure(),
                            "give the role the same password there, let the routers in, and end sessions that have an earlier password"));
        }
        List<Integer> links = DatabaseName.parse(group.database())
                .links(dataset.slicing(), dataset.store().name());
        if (links.stream()
                                .map(link -> dataset.slicing().link(link).to())
                                .distinct()
                                .count()
                        > 1
                || (links.size() > 1 && !whole)) {
            found.add(Blocker.of(
                    NOT_READY,
                    "the records of " + group.who() + " would be on several servers",
                    "connect it once for each link, as to " + dataset.name() + ".0of"
                            + dataset.shards().size()));
        }
        List<String> gone = tablesLeftBehind();
        if (!gone.isEmpty()) {
            found.add(Blocker.of(
                    NOT_READY,
                    group.who() + " would follow to store " + store + ", which has no " + String.join(", ", gone),
                    "have each application name the store that its SQL is written for, as in " + group.database() + "."
                            + dataset.store().name()));
        }
        return found.build();
    }

    private List<String> tablesLeftBehind() {
        Plan plan = dataset.running().plan();
        return dataset.layout().tables().stream()
                .filter(table -> !plan.keeps(table) && !plan.replaces(table))
                .map(TableSpec::name)
                .toList();
    }
}
