package dev.switchback.stores.api;

import dev.switchback.protocol.Epoch;

/** Lets ids go on across a handoff with no jump. Each call does nothing unless its store is closed for that handoff. */
public interface SequenceLoans {
    /** Where the sequences stood, in the store's own words. */
    record Places(String text) {}

    /** In the store that has served: it steps away from its next values. */
    Places giveUp(Epoch handoff);

    /** In the store that will serve. */
    void takeUp(Epoch handoff, Places places);
}
