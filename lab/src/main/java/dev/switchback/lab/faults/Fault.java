package dev.switchback.lab.faults;

import java.util.Locale;

/** The kinds of fault. */
public enum Fault {
    KILL(false),
    /** A kill of which no peer hears until it next sends, as when a machine loses power. Unsynced writes survive. */
    SILENT_CRASH(true),
    PAUSE(false),
    /** A clean shutdown, and a start. */
    RESTART(false),
    PARTITION(true),
    ONE_WAY_PARTITION(true),
    DELAY(true),
    LOST_REPLIES(true),
    FULL_DISK(true),
    SKEWED_CLOCK(true),
    OLD_DISK(false),
    EMPTY_DISK(false),
    /** A shard is killed, and its synchronous standby takes its address and is promoted. */
    FAILOVER(false),
    /** As a failover, but the standby has another address, which the operator gives by {@code readdress}. */
    READDRESS(true),
    /** A standby that has long stopped receiving is promoted. */
    ASYNC_FAILOVER(false),
    /** One node of OpenSearch is cut off from the other nodes, and still answers the agents. */
    SEARCH_SPLIT(true),
    /** A table gets new files, and keeps its columns and rows. */
    REWRITE(false),
    /** A default, an index or a grant changes on one side of a migration. */
    REDEFINE(false),
    /** A column is added on one side of a migration, and {@code amend} carries it. */
    AMEND(false),
    /** Every table of a store is published, ours included. */
    PUBLICATION(false),
    /** Days pass for the agents, so that tombstones are collected. */
    SWEEP(false),
    /** A move's new store is copied afresh, and then the old one is restored from before that. */
    RECOPY(false);

    final boolean needsSeparateMachines;

    Fault(boolean needsSeparateMachines) {
        this.needsSeparateMachines = needsSeparateMachines;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
