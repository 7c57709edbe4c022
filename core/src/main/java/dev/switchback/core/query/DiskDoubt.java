package dev.switchback.core.query;

import dev.switchback.core.state.Attained;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Intent;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MoveFacts;
import dev.switchback.protocol.orders.ShardFacts;
import java.util.Objects;
import java.util.Optional;

/**
 * A link opens unaided only if its two stores together provably hold all that it has reported. These are the ways in which the proof
 * fails. Each ends with a later disk, or with an operator's statement. spec/opening.pml is the model.
 */
public enum DiskDoubt {
    /** What the old store wrote alone, the new one has yet to get. */
    BEFORE_THE_DETACH(
            "the old server is back on a disk from before the detach, and lacks what was written since that was saved"),

    /** A mark vouches for what our triggers have sent and has not been swept, and only the whole copy for the rest. */
    BEFORE_THE_COPY(
            "the old server is back on a disk from before the move, a change past our triggers or a delete that has been"
                    + " forgotten, and the copy is not whole, so the new store cannot give it all that it lacks"),

    /** An empty store has nothing to show whether the other one lacks the writes since the last mark. */
    NEW_STORE_BLANK(DiskDoubt.RESTARTED),

    BOTH_BEHIND(
            "both stores are back on disks from before the link's last reported writes, so neither can give those to the other");

    public static final String RESTARTED =
            "the old server has restarted since it was last compared with the new one, so its disk may be old";

    private final String words;

    DiskDoubt(String words) {
        this.words = words;
    }

    public String inWords() {
        return words;
    }

    /** Empty if the old server's run is the trusted one, which has every write, or once a readmit has named the present runs. */
    public static Optional<DiskDoubt> about(Dataset dataset, ShardRecord link) {
        ShardFacts facts = link.seen().facts();
        MoveFacts disks = facts == null ? null : facts.move();
        if (facts == null
                || disks == null
                || !dataset.moving()
                || !Links.isHeld(dataset, link)
                || isNamed(link, facts)) {
            return Optional.empty();
        }
        Epoch oldDiskAt = disks.oldDiskAt();
        if (oldDiskAt != null
                && dataset.running().linksWithOneCopy().contains(link.number())
                && Objects.requireNonNull(dataset.running().move().detachedAt()).isAfter(oldDiskAt)) {
            return Optional.of(BEFORE_THE_DETACH);
        }
        Epoch begun = new Epoch(dataset.running().layoutId().value());
        boolean hasMirrored = dataset.isIn(MigrationOrders.Stage.MIRRORING)
                && link.servers().trustedAt().isAfter(begun);
        if (hasMirrored && disks.newIsBlank()) {
            return Optional.of(NEW_STORE_BLANK);
        }
        Attained attained = link.attained();
        if (disks.lastMark() != null && !disks.lastMark().reaches(attained.mark())) {
            return Optional.of(BOTH_BEHIND);
        }
        boolean lacksAChange = oldDiskAt != null
                && (begun.isAfter(oldDiskAt)
                        || disks.oldPredatesSweep()
                        || (attained.oldFingerprint() != null
                                && !attained.oldFingerprint().equals(disks.oldFingerprint())));
        return hasMirrored
                        && lacksAChange
                        && !link.mirror(dataset.running().layoutId()).copied()
                ? Optional.of(BEFORE_THE_COPY)
                : Optional.empty();
    }

    public boolean holds(Dataset dataset, ShardRecord link) {
        return about(dataset, link).equals(Optional.of(this));
    }

    private static boolean isNamed(ShardRecord link, ShardFacts facts) {
        Intent.Readmit readmit = link.intent().readmit();
        return readmit != null && readmit.boot().equals(facts.boot());
    }
}
