package dev.switchback.stores.api;

/** A link's copy: out of the old store and into the new one, a chunk at a time. */
public interface Copies {

    /** The links of one old shard are given the same bounds, but for the last. */
    Ranges.Survey survey();

    PlainRows plainRows();

    Ranges.Chunk copyOut(Ranges.Range range, int size);

    /** Stores those of which it holds nothing yet. False if the range has moved on. */
    boolean copyIn(Ranges.Range range, Ranges.Chunk chunk);
}
