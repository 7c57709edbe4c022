package dev.switchback.stores.postgres.jdbc;

import java.util.function.Supplier;

/** How a query that writes records comes to commit. */
public interface CommitMode {
    CommitMode BY_ITSELF = new CommitMode() {
        @Override
        public <T> T of(Session session, Supplier<T> query) {
            return query.get();
        }

        @Override
        public <T> T answering(Session session, Supplier<T> call) {
            return call.get();
        }
    };

    /** Returns once it has committed. {@code query} makes one call of the session's {@link Session#query}. */
    <T> T of(Session session, Supplier<T> query);

    /** Around a call whose first query tells a client what the store holds. It is contended while an earlier commit is in doubt. */
    <T> T answering(Session session, Supplier<T> call);
}
