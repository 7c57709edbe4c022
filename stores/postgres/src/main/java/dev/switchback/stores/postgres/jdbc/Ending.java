package dev.switchback.stores.postgres.jdbc;

import java.util.function.Supplier;

/** How a query that writes records comes to commit. */
public interface Ending {
    Ending BY_ITSELF = new Ending() {
        @Override
        public <T> T of(Session session, Supplier<T> query) {
            return query.get();
        }
    };

    /** Returns once it has committed. {@code query} makes one call of the session's {@link Session#query}. */
    <T> T of(Session session, Supplier<T> query);
}
