package dev.switchback.stores.postgres;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Asks one server whether it is running. One answer serves all who are waiting, so they need a single connection. */
final class Pings {
    private final AtomicLong answers = new AtomicLong();

    void ping(Supplier<Session> connection) {
        long before = answers.get();
        synchronized (this) {
            if (answers.get() == before) {
                try (Session session = connection.get()) {
                    session.texts("SELECT 1");
                }
                answers.incrementAndGet();
            }
        }
    }
}
