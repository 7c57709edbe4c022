package dev.switchback.simulator.stores;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.Contents;
import dev.switchback.stores.api.Ranges;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.stream.IntStream;

/** Follows move_ranges.sql. */
record MemoryRanges(MemorySide side) implements Ranges {

    @Override
    public void divide(Epoch readmit, Survey survey) {
        if (side.link().readmit.equals(readmit)) {
            progress().divide(survey.bounds().isEmpty() ? null : Integer.valueOf(survey.bounds()));
        }
    }

    @Override
    public List<Range> unfinished(Pass pass) {
        List<Progress.Range> ranges = side.link().reconciling ? List.of() : progress().ranges;
        return IntStream.range(0, ranges.size())
                .filter(i -> ranges.get(i).awaits(pass))
                .mapToObj(i -> new Range(
                        i + 1,
                        key(ranges.get(i).from(pass)),
                        key(ranges.get(i).upto),
                        ranges.get(i).cursor(pass).records,
                        progress().round,
                        side.link().readmit))
                .toList();
    }

    @Override
    public void beginRound(long round, String oldFingerprint) {
        if (progress().round < round) {
            progress().roundFingerprint = oldFingerprint;
        }
        progress().beginRound(round, side.server().lastKey());
    }

    @Override
    public boolean noteVerified(Range range, Contents.Digest chunk, Map<List<String>, String> differences) {
        Disk.Link link = side.validLink();
        Progress.Range held = stillAt(range, Pass.VERIFY);
        if (held == null || progress().round != range.round() || !link.readmit.equals(range.readmit())) {
            return false;
        }
        held.verify.advance(id(chunk.ends()), Objects.equals(id(chunk.ends()), held.upto), chunk.size());
        Disk.between(progress().differences, id(range.from()), id(chunk.ends())).clear();
        differences.forEach((key, kind) -> progress().differences.put(id(key), kind));
        return true;
    }

    @Override
    public void finishRound() {
        progress().finishRound();
    }

    @Override
    public void voidVerdict() {
        progress().roundVoid = true;
        progress().verdictVoid = progress().verifiedRound > 0;
    }

    @Override
    public boolean isCopied() {
        return side.link().progress.isDone(Pass.COPY);
    }

    /** The stored range, unless it has moved on. */
    Progress.Range stillAt(Range range, Pass pass) {
        Progress.Range held =
                range.id() > progress().ranges.size() ? null : progress().ranges.get(range.id() - 1);
        return held != null && !held.cursor(pass).done && Objects.equals(held.from(pass), id(range.from()))
                ? held
                : null;
    }

    List<String> chunkEnd(List<String> from, List<String> upto, int size) {
        return Disk.between(side.disk().rows, id(from), id(upto)).keySet().stream()
                .skip((long) size * side.move().slicing.linksPerShard() - 1)
                .findFirst()
                .map(Items::key)
                .orElse(upto);
    }

    List<Integer> own(NavigableMap<Integer, ?> table, List<String> from, List<String> upto) {
        side.move();
        return Disk.between(table, id(from), id(upto)).keySet().stream()
                .filter(side::holds)
                .toList();
    }

    private Progress progress() {
        return side.link().progress;
    }

    static List<String> key(Integer id) {
        return id == null ? null : Items.key(id);
    }

    static Integer id(List<String> key) {
        return key == null ? null : Items.id(key);
    }
}
