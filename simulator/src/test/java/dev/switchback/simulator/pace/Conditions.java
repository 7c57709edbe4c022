package dev.switchback.simulator.pace;

import dev.switchback.protocol.orders.Throttle;

/** A fleet, its machines and its load. The defaults are near what was measured of {@code bin/bench split}. */
final class Conditions {
    int agents = 2;
    int shards = 4;
    int machines = 1;
    Throttle throttle = Throttle.DEFAULT;

    /** Of each machine. */
    double cores = 24;

    double coresOfTheLoad = 10;

    /** Of each shard. */
    int records = 175_000;

    double writesPerSecond = 1_000;
    double medianWriteMillis = 5.5;
    double recordMillis = 0.15;

    /** What a chunk spends on the network, whatever its size. */
    double tripsMillis = 1;

    /** The agent sees none of the writes, as with plain SQL. */
    boolean unrouted;

    /** Every write waits so much longer from the copy's start, as behind a queue that expand has left. */
    double backlogMillis;

    double backlogForSeconds = Double.MAX_VALUE;

    double stallMillis = 35;

    /** A shard stalls each time that so many have been copied, as for a new WAL file. */
    int recordsForAStall = Integer.MAX_VALUE;

    /** Those of each shard that the copy does not cause. */
    double foreignStallsPerSecond;

    /** The writes that busy routers hold up, in spells that begin with the copy and alternate with calm ones. */
    double noisyShare;

    double spellSeconds = 20;

    /** Of the logarithm of a write's time, as it drifts over a second or two on a shared host, whatever the copy does. */
    double drift;

    /** Of the first shard's writes, those that take a stall's length at any pace, as behind a hot record. */
    double hotShare;

    /** All shards stall once, for so long and at this time from the copy's start. */
    double loneStallMillis;

    double loneStallAtSeconds;

    /** The first shard has this many times the records of the others. */
    double firstShardsPart = 1;

    /** The first machine has this many times the cores, and the load, of the others. */
    double firstMachinesPart = 1;

    /** From the copy's start. */
    double replicaLagsForSeconds;

    double capLiftedAtSeconds = Double.MAX_VALUE;
}
