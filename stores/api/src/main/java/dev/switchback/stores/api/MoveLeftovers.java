package dev.switchback.stores.api;

/** What a finished move left on one shard of the other store. */
public interface MoveLeftovers extends Sessions {

    /** Does nothing if it is gone, or belongs to a later move. */
    void remove(LockAttempt attempt);
}
