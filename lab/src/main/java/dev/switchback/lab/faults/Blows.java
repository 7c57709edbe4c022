package dev.switchback.lab.faults;

import dev.switchback.lab.load.Waiting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** How each kind of fault is done to a machine, and undone. */
record Blows(Machines machines, AddressChanges addresses, Random random) {
    private static final Duration CLEAN_SHUTDOWN = Duration.ofSeconds(10);

    private static final int MOST_SECONDS_OF_SKEW = 2 * 24 * 3600;

    private static final int MOST_MILLIS_AS_STANDBY = 2000;

    /** A fault in force. */
    record Blow(String detail, Runnable undo) {}

    /** The victim would not have it, so nothing has happened. */
    static final Blow MISSED = new Blow("missed", () -> {});

    static boolean canStrikeAtRandom(Fault kind, String role, boolean searchCluster) {
        return switch (kind) {
            case OLD_DISK, EMPTY_DISK -> role.equals(Machines.CONTROLLER);
            case FAILOVER, READDRESS, REWRITE -> role.equals(Machines.POSTGRES);
            case SEARCH_SPLIT -> role.equals(Machines.OPENSEARCH);
            // A cluster gives up on a shard's copy for good, and a restart of one node does not change its mind.
            case FULL_DISK ->
                Machines.WITH_DISKS.contains(role) && !(searchCluster && role.equals(Machines.OPENSEARCH));
            case ASYNC_FAILOVER, REDEFINE, AMEND, PUBLICATION, SWEEP, RECOPY -> false;
            default -> true;
        };
    }

    /** A fault of the network comes between the victim and {@code peers}. */
    Blow deal(Fault kind, Machine victim, List<String> peers) {
        String whom = peers.size() == machines.network.others(victim.name).size() ? "all" : String.join(", ", peers);
        return switch (kind) {
            case KILL -> {
                victim.kill();
                yield new Blow("", victim::letStart);
            }
            case SILENT_CRASH -> {
                crashSilently(victim);
                yield new Blow("", victim::letStart);
            }
            case PAUSE -> {
                victim.pause();
                yield new Blow("", victim::resume);
            }
            case RESTART -> restart(victim);
            case PARTITION -> add("from " + whom, hops(victim, peers, true, true), hop -> hop.cuts, 1);
            case ONE_WAY_PARTITION -> {
                boolean mute = random.nextBoolean();
                yield add(
                        (mute ? "unheard by " : "deaf to ") + whom,
                        hops(victim, peers, mute, !mute),
                        hop -> hop.cuts,
                        1);
            }
            case DELAY -> {
                int millis = 5 << random.nextInt(8);
                yield add(millis + " ms to " + whom, hops(victim, peers, true, false), hop -> hop.delayMillis, millis);
            }
            case LOST_REPLIES -> {
                int percent = 1 << random.nextInt(6);
                yield add(
                        percent + "% to " + whom,
                        hops(victim, peers, true, false),
                        hop -> hop.lostReplyPercent,
                        percent);
            }
            case SEARCH_SPLIT -> {
                List<String> nodes = machines.withRole(victim.role).stream()
                        .filter(node -> !node.equals(victim))
                        .map(node -> node.name)
                        .toList();
                yield add("from the other nodes", hops(victim, nodes, true, true), hop -> hop.cuts, 1);
            }
            case FAILOVER -> failOver(victim);
            case READDRESS -> {
                Blow failover = failOver(victim);
                String url = addresses.change(victim);
                yield new Blow(failover.detail(), () -> {
                    failover.undo().run();
                    addresses.announce(victim, url);
                });
            }
            case ASYNC_FAILOVER -> {
                victim.replaceDisk(machines.oldDisk(victim));
                victim.standby.markAsStandby();
                yield new Blow("", promotion(victim));
            }
            case REWRITE -> TableRewrites.begin(machines.members.asOwner(victim.name), random);
            case FULL_DISK -> fillDisk(victim);
            case SKEWED_CLOCK -> skewClock(victim);
            case OLD_DISK, EMPTY_DISK -> {
                victim.replaceDisk(kind == Fault.OLD_DISK ? machines.oldDisk(victim) : machines.emptyDisk(victim));
                yield new Blow("", victim::letStart);
            }
            case REDEFINE, AMEND, PUBLICATION, SWEEP, RECOPY ->
                throw new IllegalArgumentException(kind + " is done to a migration, and not to a machine");
        };
    }

    private void crashSilently(Machine victim) {
        hops(victim, machines.network.others(victim.name), true, false)
                .forEach(hop -> hop.silentCrashes.incrementAndGet());
        victim.kill();
    }

    private Blow failOver(Machine victim) {
        victim.standby.follow();
        Waiting.sleep(Duration.ofMillis(random.nextInt(MOST_MILLIS_AS_STANDBY)));
        boolean silently = machines.areSeparate() && random.nextBoolean();
        if (silently) {
            crashSilently(victim);
        } else {
            victim.kill();
        }
        victim.replaceDisk(victim.standby.stop());
        return new Blow(silently ? "after a silent crash" : "after a kill", promotion(victim));
    }

    private Runnable promotion(Machine victim) {
        Duration readOnly = Duration.ofMillis(random.nextInt(MOST_MILLIS_AS_STANDBY));
        return () -> {
            victim.letStart();
            victim.standby.awaitReadOnly();
            Waiting.sleep(readOnly);
            victim.standby.promote();
        };
    }

    private static Blow restart(Machine victim) {
        victim.askToStop();
        long asked = System.nanoTime();
        return new Blow("", () -> {
            while (victim.isAlive() && System.nanoTime() - asked < CLEAN_SHUTDOWN.toNanos()) {
                Waiting.sleep(Duration.ofMillis(50));
            }
            victim.kill();
            victim.letStart();
        });
    }

    private Blow fillDisk(Machine victim) {
        Dials.Disk disk = random.nextBoolean() ? Dials.Disk.NO_FILE_GROWS : Dials.Disk.NO_WRITE_FITS;
        victim.setDisk(disk);
        return new Blow(disk.name(), () -> {
            victim.setDisk(Dials.Disk.HAS_ROOM);
            // OpenSearch gives up on a shard after five failures, until its operator restarts it.
            if (victim.role.equals(Machines.OPENSEARCH)) {
                victim.kill();
                victim.letStart();
            }
        });
    }

    private Blow skewClock(Machine victim) {
        long size = (long) Math.pow(MOST_SECONDS_OF_SKEW, random.nextDouble()) + 1;
        long ahead = random.nextBoolean() ? size : -size;
        victim.setClock(ahead);
        return new Blow("%+d s".formatted(ahead), () -> victim.setClock(0));
    }

    private List<Hop> hops(Machine victim, List<String> peers, boolean outward, boolean inward) {
        List<Hop> hops = new ArrayList<>();
        for (String peer : peers) {
            if (outward) {
                hops.add(machines.network.hop(victim.name, peer));
            }
            if (inward) {
                hops.add(machines.network.hop(peer, victim.name));
            }
        }
        return hops;
    }

    private static Blow add(String detail, List<Hop> hops, Function<Hop, AtomicInteger> figure, int amount) {
        hops.forEach(hop -> figure.apply(hop).addAndGet(amount));
        return new Blow(detail, () -> hops.forEach(hop -> figure.apply(hop).addAndGet(-amount)));
    }
}
