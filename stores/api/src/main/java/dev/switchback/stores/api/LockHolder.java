package dev.switchback.stores.api;

/** Someone else's transaction that holds a lock which a step needs. */
public record LockHolder(int pid, String transaction, String description) {}
