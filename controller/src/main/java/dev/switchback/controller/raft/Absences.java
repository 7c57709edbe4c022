package dev.switchback.controller.raft;

import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.apache.ratis.util.NetUtils;

/**
 * Finds a voter that should lose its vote. The others' disks then show that nothing was committed with its help, so they
 * can restart without it. The price is that it makes up no majority until a leader has admitted it again.
 */
final class Absences {
    /** A member that is only paused or cut off is worth more with its vote. One whose port is closed never uses it. */
    static final Duration SILENCE = Duration.ofSeconds(30);

    private static final int CONNECT_MILLIS = 200;

    private final LongSupplier nanos;
    private final Map<String, Long> silentSince = new HashMap<>();

    Absences(LongSupplier nanos) {
        this.nanos = nanos;
    }

    synchronized Optional<String> goneVoter(Census census) {
        Presence self = census.self();
        if (self.voters().size() != 1) {
            return Optional.empty();
        }
        Set<String> silent = new TreeSet<>(self.voters().getFirst());
        boolean canSpareOne = census.quorumIsMajority(silent.size() - 1);
        census.all().forEach(heard -> silent.remove(heard.id()));
        silentSince.keySet().retainAll(silent);
        long now = nanos.getAsLong();
        return silent.stream()
                // A successor takes over the vote in one change.
                .filter(id -> canSpareOne
                        && census.at(RaftIds.nameOf(id), addressOf(self, id)).isEmpty())
                .filter(id -> now - silentSince.computeIfAbsent(id, _ -> now) > SILENCE.toNanos()
                        || isClosed(addressOf(self, id)))
                .findFirst();
    }

    private static String addressOf(Presence self, String id) {
        return Objects.requireNonNull(self.members().get(RaftIds.nameOf(id)));
    }

    private static boolean isClosed(String address) {
        try (Socket socket = new Socket()) {
            socket.connect(NetUtils.createSocketAddr(address), CONNECT_MILLIS);
            return false;
        } catch (IOException failure) {
            return failure instanceof ConnectException;
        }
    }
}
