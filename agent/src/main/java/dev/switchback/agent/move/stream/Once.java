package dev.switchback.agent.move.stream;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A call that the requests of one group share, and that is not made if none of them needs it. */
final class Once<T> implements Supplier<T> {
    private final Supplier<T> source;
    private @Nullable T value;

    private Once(Supplier<T> source) {
        this.source = source;
    }

    static <T> Supplier<T> of(Supplier<T> source) {
        return new Once<>(source);
    }

    @Override
    public synchronized T get() {
        if (value == null) {
            value = source.get();
        }
        return value;
    }
}
