package dev.switchback.stores.api;

import java.util.List;

/** Other people's sessions on one server. */
public interface Sessions {

    List<LockHolder> stillRunning(List<LockHolder> holders);

    /** Ends the session, if it is still in that transaction. */
    void cancel(LockHolder holder);
}
