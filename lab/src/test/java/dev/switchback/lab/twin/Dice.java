package dev.switchback.lab.twin;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** All that a seed decides. */
public final class Dice {
    private static final Pattern CHOICE = Pattern.compile("«([^«»]*)»");

    private final SplittableRandom random;

    public Dice(long seed) {
        random = new SplittableRandom(seed);
    }

    public int below(int bound) {
        return random.nextInt(bound);
    }

    <T> T oneOf(List<T> options) {
        return options.get(below(options.size()));
    }

    <T> List<T> shuffled(List<T> items) {
        List<T> copy = new ArrayList<>(items);
        Collections.shuffle(copy, random);
        return copy;
    }

    /** Replaces each {@code «a¦b»} with one of its options. They may be nested. */
    public String choose(String text) {
        String chosen = CHOICE.matcher(text)
                .replaceAll(choice ->
                        Matcher.quoteReplacement(oneOf(List.of(choice.group(1).split("¦", -1)))));
        return chosen.equals(text) ? text : choose(chosen);
    }
}
