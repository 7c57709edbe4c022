package dev.switchback.lab.check;

import dev.switchback.lab.check.Violation.Promise;
import dev.switchback.lab.history.Content;
import dev.switchback.lab.history.Content.Part;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.PackedVersions;
import dev.switchback.lab.history.Search;
import dev.switchback.lab.history.Snapshot;
import dev.switchback.protocol.data.Operation.Kind;
import java.util.ArrayList;
import java.util.List;

/** Writes down the history of key 1 on one shard. A value stands for a content; the record starts as value 1. */
final class Story {
    private static final int KEY = 1;

    private final List<Step> steps = new ArrayList<>();
    private final List<Snapshot> snapshots = new ArrayList<>();
    private final List<Step> searches = new ArrayList<>();
    private int newShards;

    /** One request, served at epoch 1 by the original layout unless told otherwise. */
    static final class Step {
        private final Kind kind;
        private final long written;
        private final long sent;
        private final long done;
        private long condition = Exchange.ALWAYS;
        private int status = 504;
        private long counter = -1;
        private long seen;
        private int epoch = 1;
        private int versionEpoch = 1;
        private String layout = "original";

        private Step(Kind kind, long written, long sent, long done) {
            this.kind = kind;
            this.written = written;
            this.sent = sent;
            this.done = done;
            this.seen = written;
        }

        Step ifMatch(long counter) {
            condition = version(1, counter);
            return this;
        }

        Step ifAbsent() {
            condition = Exchange.IF_ABSENT;
            return this;
        }

        Step answered(int status) {
            this.status = status;
            return this;
        }

        Step answered(int status, long counter) {
            this.counter = counter;
            return answered(status);
        }

        Step showing(long content) {
            seen = content;
            return this;
        }

        Step servedBy(String layout, int epoch) {
            this.layout = layout;
            this.epoch = epoch;
            return kind == Kind.GET ? this : versionedAt(epoch);
        }

        Step versionedAt(int epoch) {
            versionEpoch = epoch;
            return this;
        }

        private Exchange exchange() {
            long version = counter < 0 ? PackedVersions.NONE : version(versionEpoch, counter);
            return new Exchange(kind, KEY, condition, written, sent, sent, done, status, version, seen, epoch, layout);
        }

        private static long version(int epoch, long counter) {
            return counter == 0 ? PackedVersions.FIRST : PackedVersions.of(epoch, counter);
        }
    }

    static long content(int name, int history) {
        return Part.NAME.holding(name) | Part.REST.holding(history);
    }

    static long content(int value) {
        return content(value, value);
    }

    Step put(int value, long sent, long done) {
        return add(new Step(Kind.PUT, content(value), sent, done));
    }

    Step patchName(int value, long sent, long done) {
        return add(new Step(Kind.PATCH, Part.NAME.holding(value), sent, done));
    }

    Step delete(long sent, long done) {
        return add(new Step(Kind.DELETE, Content.ABSENT, sent, done));
    }

    Step get(long sent, long done) {
        return add(new Step(Kind.GET, Content.ABSENT, sent, done));
    }

    Step read(int value, long counter, long sent, long done) {
        return get(sent, done).answered(200, counter).showing(content(value));
    }

    /** A search that shows the content. */
    Step search(long content, long sent, long done) {
        Step step = new Step(Kind.GET, Content.ABSENT, sent, done).answered(200).showing(content);
        searches.add(step);
        return step;
    }

    /** Takes what was {@link #stored} for an index. */
    List<Promise> brokenBySearches() {
        return new SearchChecker(key -> key == KEY ? content(1) : Content.ABSENT, 1)
                        .check(
                                steps.stream().map(Step::exchange).toList(),
                                searches.stream()
                                        .map(step -> new Search(List.of(step.exchange())))
                                        .toList(),
                                snapshots)
                        .stream()
                        .map(Violation::promise)
                        .toList();
    }

    /** From here on it is the story of a move to another store. */
    void moving() {
        newShards = 1;
    }

    void stored(long at, long... contentsFromKeyOne) {
        stored(true, at, contentsFromKeyOne);
    }

    void storedUnderLoad(long at, long content) {
        stored(false, at, content);
    }

    private void stored(boolean settled, long at, long... contentsFromKeyOne) {
        long[] contents = new long[contentsFromKeyOne.length + 1];
        System.arraycopy(contentsFromKeyOne, 0, contents, 1, contentsFromKeyOne.length);
        snapshots.add(new Snapshot("test", 0, 1, settled, at, at, contents, List.of()));
    }

    /** The last reading was of a layout that has been suspended since then. */
    void suspendedSince(long moment) {
        snapshots.add(snapshots.removeLast().owedUntil(moment));
    }

    void layoutsDiffered() {
        snapshots.add(new Snapshot("test", 0, 1, true, 0, 0, new long[] {0, content(1)}, List.of((long) KEY)));
    }

    List<Promise> broken() {
        return new Checker(key -> key == KEY ? content(1) : Content.ABSENT, 1, 1, newShards)
                .check(steps.stream().map(Step::exchange).toList(), snapshots).stream()
                        .map(Violation::promise)
                        .toList();
    }

    private Step add(Step step) {
        steps.add(step);
        return step;
    }
}
