package dev.switchback.stores.api;

import dev.switchback.protocol.Epoch;
import java.util.Optional;

/** One store's sequences in a move. Any call may come late or twice. */
public interface Sequences {
    /** Values that the sequences have not passed, in the store's own words. */
    record Ceilings(String text) {}

    /** Where the sequences stood, in the store's own words. */
    record Places(String text) {}

    /** What the other store should know. Empty while this one draws nothing, or may be on an earlier disk. */
    Optional<Ceilings> offer();

    /** In the other store. */
    void note(Ceilings ceilings);

    /** Once the other store has noted them: numbers up to there may be shown with no wait. */
    void grant(Ceilings ceilings);

    /** Empty unless the store is closed for that handoff, and had sequences that change hands. */
    Optional<Places> giveUp(Epoch handoff);

    /** In the store that will serve. Without this it goes on from the ceilings that it has noted. */
    void takeUp(Epoch handoff, Places places);
}
