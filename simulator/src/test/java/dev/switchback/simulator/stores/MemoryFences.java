package dev.switchback.simulator.stores;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.StoreException;
import java.util.List;
import java.util.Optional;

/** Follows move_fences.sql, for tables with no sequences. */
record MemoryFences(MemorySide side) implements Fences {
    @Override
    public Hold hold(LockAttempt attempt) {
        return Hold.none(this);
    }

    @Override
    public Optional<Standing> read() {
        if (!side.isThisMove()) {
            return Optional.empty();
        }
        Disk.Link link = side.link();
        List<Standing.Fence> fences = link.fences.stream()
                .map(fence -> new Standing.Fence(fence.epoch, fence.authority, fence.alone, fence.declined))
                .toList();
        return Optional.of(new Standing(side.disk().isValid(link), link.readmit, link.reconciling, fences, "{}", "{}"));
    }

    @Override
    public List<Epoch> mirrorEpochs() {
        return validFences().stream()
                .map(fence -> fence.authority ? Epoch.NONE : fence.epoch)
                .toList();
    }

    @Override
    public Standing beginReadmit(Epoch epoch, String boot, LockAttempt attempt) {
        side.server().transactions.lockFences();
        if (recordRun(epoch, boot)) {
            side.link().fences.forEach(fence -> fence.set(epoch, false, false));
            side.link().readmit = epoch;
            side.link().reconciling = true;
        }
        return afterwards();
    }

    @Override
    public Standing endReadmit(Epoch epoch, Standing other) {
        Disk.Link link = side.validLink();
        if (link.readmit.equals(epoch) && link.reconciling) {
            link.reconciling = false;
            link.doubt = false;
            side.server().transactions.emptySlots(side.number());
        }
        return afterwards();
    }

    @Override
    public Standing attach(Epoch epoch, LockAttempt attempt) {
        validFences().stream()
                .filter(fence -> fence.alone && epoch.isAfter(fence.epoch))
                .forEach(fence -> fence.set(epoch, true, false));
        return afterwards();
    }

    @Override
    public Standing close(List<Epoch> epochs, LockAttempt attempt) {
        side.server().transactions.lockFences();
        List<Disk.Fence> fences = validFences();
        for (int bucket = 0; bucket < fences.size(); bucket++) {
            Disk.Fence fence = fences.get(bucket);
            if (epochs.get(bucket).isAfter(fence.epoch) && !fence.alone) {
                fence.epoch = epochs.get(bucket);
                fence.authority = false;
            }
        }
        return afterwards();
    }

    @Override
    public Standing open(List<Epoch> epochs, Occasion occasion, LockAttempt attempt) {
        side.server().transactions.lockFences();
        Disk.Link link = side.link();
        boolean fit = side.isOld()
                || ((occasion != Occasion.HANDOFF || (side.move().built && link.progress.isVerified()))
                        && link.progress.isDone(Ranges.Pass.COPY)
                        && side.misfits().isEmpty());
        if (fit && occasion != Occasion.HANDOFF) {
            requireNoOtherInDoubt(List.of(side.number()));
        }
        if (!fit && occasion == Occasion.CONTRACT) {
            throw MemoryServer.failed("the new store no longer holds every record, so nothing was dropped");
        }
        List<Disk.Fence> fences = link.reconciling ? List.of() : validFences();
        boolean found = false;
        for (int bucket = 0; bucket < fences.size(); bucket++) {
            Disk.Fence fence = fences.get(bucket);
            Epoch epoch = epochs.get(bucket);
            boolean behind = epoch.isAfter(fence.epoch) || (epoch.equals(fence.epoch) && !fence.authority);
            if (behind && epoch.isAfter(fence.declined) && !fence.alone) {
                found = true;
                fence.epoch = epoch;
                fence.authority = fit;
                fence.stamp = fit ? epoch : fence.stamp;
                fence.declined = fit ? fence.declined : epoch;
            }
        }
        if (found && occasion == Occasion.CONTRACT) {
            serveAlone(epochs.getFirst());
        }
        return afterwards();
    }

    @Override
    public Standing detach(Epoch epoch, String boot, LockAttempt attempt) {
        if (recordRun(epoch, boot)) {
            serveAlone(epoch);
        }
        return afterwards();
    }

    @Override
    public Standing beginSuspension(Epoch epoch, String boot) {
        Disk.Link link = side.link();
        if (epoch.isAfter(link.readmit) && mayRecord(epoch, boot)) {
            link.readmit = epoch;
        }
        return afterwards();
    }

    @Override
    public Standing suspend(Epoch epoch, String boot, List<Integer> links, LockAttempt attempt) {
        if (side.move().links.size() > 1 && validFences().isEmpty() && recordRun(epoch, boot)) {
            for (Disk.Fence fence : side.link().fences) {
                fence.authority = false;
                fence.alone = false;
            }
            side.link().doubt = false;
        }
        List<MemoryFences> together = links.stream()
                .map(link -> new MemoryFences(side.ofLink(link)))
                .filter(each -> each.recordRun(epoch, boot))
                .toList();
        if (together.stream().flatMap(each -> each.side.link().fences.stream()).anyMatch(fence -> !fence.authority)) {
            requireNoOtherInDoubt(links);
        }
        for (MemoryFences each : together) {
            each.serveAlone(epoch);
            each.side.link().readmit = epoch;
            each.side.link().reconciling = true;
        }
        return afterwards();
    }

    @Override
    public Standing resume(Epoch epoch, LockAttempt attempt) {
        validFences().stream()
                .filter(fence -> side.link().reconciling && fence.epoch.equals(epoch))
                .forEach(fence -> fence.alone = false);
        return afterwards();
    }

    @Override
    public Standing forgetVerdict(Epoch epoch) {
        Disk.Link link = side.link();
        if (link.readmit.equals(epoch) && link.reconciling) {
            link.progress.round = 0;
            link.progress.verifiedRound = 0;
            link.progress.verdictVoid = false;
            link.progress.differences.clear();
        }
        return afterwards();
    }

    @Override
    public void learnSequences(Standing otherLink) {}

    @Override
    public void giveKeys(LockAttempt attempt) {}

    @Override
    public void finishKeys(LockAttempt attempt) {}

    @Override
    public void dropIdleKeys() {}

    @Override
    public void takeOverRules(LockAttempt attempt) {}

    @Override
    public Standing contract(Epoch epoch, LockAttempt attempt) {
        side.server().transactions.lockFences();
        List<Disk.Fence> fences = validFences();
        if (!fences.isEmpty()
                && fences.stream().allMatch(fence -> fence.authority && !fence.alone && !fence.epoch.isAfter(epoch))) {
            serveAlone(epoch);
        }
        return afterwards();
    }

    private boolean mayRecord(Epoch epoch, String boot) {
        return boot.equals(side.disk().boot)
                && side.link().fences.stream().allMatch(fence -> epoch.isAfter(fence.epoch));
    }

    private boolean recordRun(Epoch epoch, String boot) {
        Disk.Link link = side.link();
        if (!mayRecord(epoch, boot)) {
            return false;
        }
        side.move().links.values().forEach(each -> each.doubt |= !each.boot.equals(boot));
        if (!link.boot.equals(boot)) {
            link.boot = boot;
            link.admittedAt = epoch;
            side.disk().admitted = true;
        }
        return true;
    }

    private void requireNoOtherInDoubt(List<Integer> links) {
        if (side.move().links.entrySet().stream()
                .anyMatch(each -> !links.contains(each.getKey()) && each.getValue().doubt)) {
            throw new StoreException(
                    StoreException.Kind.NOT_READY,
                    StoreException.OTHER_LINKS,
                    "another link has yet to be reconciled",
                    null);
        }
    }

    private void serveAlone(Epoch epoch) {
        Disk.Link link = side.link();
        link.fences.forEach(fence -> fence.set(epoch, true, true));
        link.reconciling = false;
        link.doubt = false;
        link.outbox.clear();
        new MemoryJournal(side).breakOff();
    }

    private List<Disk.Fence> validFences() {
        return side.disk().isValid(side.link()) ? side.link().fences : List.of();
    }

    private Standing afterwards() {
        return read().orElseThrow(() -> MemoryServer.notReady("the store holds another move's layout"));
    }
}
