package dev.switchback.router.sql;

import java.util.concurrent.CompletableFuture;

/** This router among the others. Behind a load balancer, a cancel reaches any of them. */
public interface Roster {
    int NUMBER_BITS = 24;

    /** Throws a {@link SqlRefusal} if this router may take no session, as when it has been retired. */
    void requireServing();

    /** Of {@link #NUMBER_BITS}. Two routers may have the same. */
    int ownNumber();

    /** Has the other routers of that number call {@link SqlPort#cancel}. It completes soon, whether or not they could. */
    CompletableFuture<?> passOnCancel(int router, long key);
}
