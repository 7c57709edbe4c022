package dev.switchback.stores.postgres.move;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Standing;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Where an agent's links of one server meet, so that their steps of a handoff or a contract share a transaction. That ends as the
 * same steps would one after the other, so it takes the server's locks once and changes no rule.
 */
final class JointSteps {
    /** For a link whose other store has fallen silent. The rest arrive within moments of each other. */
    static final Duration PATIENCE = Duration.ofSeconds(1);

    private static final Duration PATIENCE_FOR_A_LINK = Duration.ofMillis(3);
    private static final int MOST_LINKS_THAT_COUNT = 64;

    final Duration patience;

    /** Each gives the fences by link, and none for the links that must take the step by themselves. */
    final Gathering<Part, Map<Integer, Standing>> closes;

    /** Their slices are closed in both stores, so an opening waits for no link that has yet to come. */
    final Gathering<Part, Map<Integer, Standing>> openings;

    final Gathering<Part, SharedHold> holds;

    JointSteps(Duration patience) {
        this.patience = patience;
        closes = new Gathering<>(patience);
        openings = new Gathering<>(patience);
        holds = new Gathering<>(patience);
    }

    /** One link's share of a step. */
    record Part(int link, List<Epoch> epochs, LockAttempt attempt) {
        static long[] epochsBySlice(List<Part> parts) {
            int buckets = parts.getFirst().epochs().size();
            long[] all = new long[(parts.stream().mapToInt(Part::link).max().orElseThrow() + 1) * buckets];
            for (Part part : parts) {
                for (int bucket = 0; bucket < buckets; bucket++) {
                    int slice = part.link() * buckets + bucket;
                    all[slice] = Math.max(all[slice], part.epochs().get(bucket).value());
                }
            }
            return all;
        }

        static List<Integer> links(List<Part> parts) {
            return parts.stream().map(Part::link).distinct().sorted().toList();
        }

        /** A try that fails has every link prepare again, so the more they are the longer it waits. */
        static LockAttempt mostPatient(List<Part> parts) {
            LockAttempt most = parts.stream()
                    .map(Part::attempt)
                    .max(Comparator.comparing(LockAttempt::patience))
                    .orElseThrow();
            return most.needing(PATIENCE_FOR_A_LINK.multipliedBy(Math.min(parts.size(), MOST_LINKS_THAT_COUNT)))
                    .insisting();
        }
    }

    Fences.Notice expect(int link) {
        Fences.Notice toClose = closes.expect(link);
        Fences.Notice toHold = holds.expect(link);
        return () -> {
            toClose.close();
            toHold.close();
        };
    }
}
