package dev.switchback.protocol.spec;

/**
 * How a dataset will stand in another store. It is worked out once, when the plan is inspected, so that every agent
 * builds the same thing and none needs the old store's catalog to do so.
 *
 * @param slicing in the new store
 * @param structures in the store driver's own format
 */
public record MoveDesign(Slicing slicing, String structures) {}
