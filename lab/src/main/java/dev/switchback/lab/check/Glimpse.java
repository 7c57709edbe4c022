package dev.switchback.lab.check;

import dev.switchback.lab.history.Content;
import dev.switchback.lab.history.Content.Part;
import dev.switchback.lab.history.Exchange;
import java.util.List;
import java.util.stream.Stream;

/** A look at a record that names no version, so that only its content and its time say which state it saw. */
sealed interface Glimpse {
    long from();

    long to();

    boolean fits(SeenVersion state);

    /** A 404 or a 412. */
    record Declined(Exchange exchange) implements Glimpse {
        @Override
        public long from() {
            return exchange.sent();
        }

        @Override
        public long to() {
            return exchange.done();
        }

        @Override
        public boolean fits(SeenVersion state) {
            return switch (effect()) {
                case REMOVED -> !state.exists();
                case CREATED -> state.exists();
                case CHANGED ->
                    exchange.condition() != Exchange.ALWAYS
                            && (!state.exists() || state.version != exchange.condition());
            };
        }

        /** What must have happened to the record for this answer to be right. */
        Doubts.Effect effect() {
            if (exchange.status() == 404) {
                return Doubts.Effect.REMOVED;
            }
            return exchange.condition() == Exchange.IF_ABSENT ? Doubts.Effect.CREATED : Doubts.Effect.CHANGED;
        }
    }

    /** The record as SQL found it in the tables. */
    record Stored(String step, long from, long to, long content) implements Glimpse {
        @Override
        public boolean fits(SeenVersion state) {
            return state.content == content;
        }

        /** Whether it can have come from the state by some of these writes. */
        boolean follows(SeenVersion before, List<Exchange> writes) {
            List<Part> changed = Stream.of(Part.values())
                    .filter(part -> part.of(content) != part.of(before.content))
                    .toList();
            // A PUT brings a name of its own, so it cannot be behind a content that kept its name.
            return changed.stream()
                    .allMatch(part -> writes.stream()
                            .filter(write -> part.of(content) != 0 && part.of(write.written()) == part.of(content))
                            .anyMatch(write -> changed.contains(Part.NAME) || Part.NAME.of(write.written()) == 0));
        }

        Violation cannotFollow(int key, SeenVersion known) {
            String held = content == Content.ABSENT ? "nothing" : "other content";
            return Violation.ofKey(
                    Violation.Promise.P1, key, "at '%s' the tables held %s, after %s".formatted(step, held, known));
        }
    }
}
