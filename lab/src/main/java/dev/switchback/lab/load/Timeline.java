package dev.switchback.lab.load;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The named steps of a run. Each lasts until the next begins. */
final class Timeline {
    record Span(long from, long to) {}

    private record Mark(String step, long at) {}

    private final List<Mark> marks = new ArrayList<>(List.of(new Mark("warm-up", System.nanoTime())));

    synchronized void mark(String step, long at) {
        marks.add(new Mark(step, at));
    }

    synchronized String current() {
        return marks.getLast().step();
    }

    synchronized String stepAt(long time) {
        return marks.reversed().stream()
                .filter(mark -> mark.at() <= time)
                .findFirst()
                .orElse(marks.getFirst())
                .step();
    }

    synchronized List<Span> spans(Predicate<String> steps, long now) {
        return IntStream.range(0, marks.size())
                .filter(i -> steps.test(marks.get(i).step()))
                .mapToObj(i -> new Span(
                        marks.get(i).at(),
                        i + 1 < marks.size() ? marks.get(i + 1).at() : now))
                .toList();
    }
}
