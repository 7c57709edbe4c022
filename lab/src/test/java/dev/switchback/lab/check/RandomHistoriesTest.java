package dev.switchback.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.history.Content;
import dev.switchback.lab.history.Content.Part;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.PackedVersions;
import dev.switchback.lab.history.Snapshot;
import dev.switchback.protocol.data.Operation.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Histories of a register that is right by construction, with overlapping requests and lost replies. */
class RandomHistoriesTest {
    private static final int HISTORIES = 3000;
    private static final int REQUESTS = 60;
    private static final long FIRST = Story.content(1);
    private static final int EMPTY_HISTORY = 1;

    private final List<Exchange> exchanges = new ArrayList<>();
    private final List<Snapshot> snapshots = new ArrayList<>();
    private final List<Exchange> acknowledged = new ArrayList<>();
    private long content;
    private long version;

    @Test
    void legalHistoriesPass() {
        for (int seed = 0; seed < HISTORIES; seed++) {
            generate(new SplittableRandom(seed), seed % 4 * 10);
            assertThat(violations()).as("seed %d", seed).isEmpty();
        }
    }

    @Test
    void aRevertToAnyOverwrittenStateIsCaught() {
        for (int seed = 0; seed < HISTORIES; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            generate(random, seed % 4 * 10);
            List<Exchange> overwritten = acknowledged.subList(0, Math.max(0, acknowledged.size() - 1)).stream()
                    .filter(write -> write.kind() == Kind.PUT)
                    .toList();
            if (!overwritten.isEmpty()) {
                long reverted =
                        overwritten.get(random.nextInt(overwritten.size())).seen();
                snapshots.add(new Snapshot("end", 0, 1, true, 10_000, 10_001, new long[] {0, reverted}, List.of()));
                assertThat(violations()).as("seed %d", seed).isNotEmpty();
            }
        }
    }

    private List<Violation> violations() {
        return new Checker(key -> key == 1 ? FIRST : Content.ABSENT, 1, 1).check(exchanges, snapshots);
    }

    private void generate(SplittableRandom random, int lostPercent) {
        exchanges.clear();
        snapshots.clear();
        acknowledged.clear();
        content = FIRST;
        version = PackedVersions.FIRST;
        int overlap = random.nextInt(1, 100);
        for (int request = 2; request < REQUESTS; request++) {
            long at = request * 10L;
            long sent = at - random.nextInt(overlap);
            long done = at + random.nextInt(overlap);
            if (random.nextInt(10) == 0) {
                snapshots.add(new Snapshot("step", 0, 1, true, sent, done, new long[] {0, content}, List.of()));
            } else {
                request(random, request, sent, done, random.nextInt(100) < lostPercent);
            }
        }
    }

    private void request(SplittableRandom random, int value, long sent, long done, boolean lost) {
        Kind kind = List.of(Kind.values()).get(random.nextInt(Kind.values().length));
        long written = switch (kind) {
            case PUT -> Story.content(value, random.nextInt(5) == 0 ? EMPTY_HISTORY : value);
            case PATCH -> (random.nextBoolean() ? Part.NAME : Part.REST).holding(value);
            case GET, DELETE -> Content.ABSENT;
        };
        long known = acknowledged.isEmpty()
                ? PackedVersions.FIRST
                : acknowledged.getLast().version();
        long condition = kind != Kind.PUT
                ? Exchange.ALWAYS
                : List.of(Exchange.ALWAYS, Exchange.IF_ABSENT, known).get(random.nextInt(3));
        int status = lost && random.nextBoolean() ? 504 : apply(kind, condition, written);
        // A client may give up on a request long before it takes effect.
        Exchange exchange = lost || status / 100 != 2
                ? new Exchange(
                        kind,
                        1,
                        condition,
                        written,
                        sent,
                        sent,
                        lost ? sent : done,
                        lost ? 504 : status,
                        PackedVersions.NONE,
                        0,
                        0,
                        null)
                : new Exchange(kind, 1, condition, written, sent, sent, done, status, version, content, 1, "original");
        exchanges.add(exchange);
        if (exchange.acknowledgedWrite()) {
            acknowledged.add(exchange);
        }
    }

    private int apply(Kind kind, long condition, long written) {
        boolean existed = content != Content.ABSENT;
        if (!existed && kind != Kind.PUT) {
            return 404;
        } else if (kind == Kind.GET) {
            return 200;
        } else if (condition == Exchange.IF_ABSENT
                ? existed
                : condition != Exchange.ALWAYS && (!existed || condition != version)) {
            return 412;
        }
        version = Math.max(version, PackedVersions.of(1, 0)) + 1;
        Part kept = Part.NAME.of(written) == 0 ? Part.NAME : Part.REST;
        content = kind == Kind.PATCH ? written | kept.of(content) : written;
        return kind == Kind.DELETE ? 204 : existed ? 200 : 201;
    }
}
