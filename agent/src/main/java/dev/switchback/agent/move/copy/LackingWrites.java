package dev.switchback.agent.move.copy;

import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.Version;
import dev.switchback.stores.api.Contents;
import dev.switchback.stores.api.Standing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;

/**
 * Before a rollback, gives the old store the writes that verification has found it to lack. Those are the differences in which the new
 * store has the higher version. Any other may be the new store's fault, and the very reason for the rollback.
 */
record LackingWrites(StorePair ends) {
    private static final int RECORDS_AT_ONCE = 500;

    /** A record that the old store refuses may fit once a later one has come, so passes go on while each finds fewer. */
    void carry(Standing ofNew) {
        List<List<String>> lacking = find();
        for (int before = Integer.MAX_VALUE; !lacking.isEmpty() && lacking.size() < before; lacking = find()) {
            before = lacking.size();
            lacking.stream().gather(Gatherers.windowFixed(RECORDS_AT_ONCE)).forEach(keys -> {
                ends.old().contents().saveRows(keys);
                ends.next().contents().resend(keys);
            });
        }
        // In a canary the rest may be of slices that the old store serves, for which the rollback changes nothing.
        if (!lacking.isEmpty() && ofNew.fences().stream().allMatch(Standing.Fence::authority)) {
            throw ProblemException.refused(
                    "differences",
                    "the old store lacks " + lacking.size() + " acknowledged writes and refuses them, such as that of "
                            + String.join("/", lacking.getFirst()),
                    "change or delete those records, and the rollback goes on; or give them up with rollback --detach");
        }
    }

    private List<List<String>> find() {
        Contents next = ends.next().contents();
        List<List<String>> lacking = new ArrayList<>();
        for (List<List<String>> differing = next.differencesAfter(null, RECORDS_AT_ONCE);
                !differing.isEmpty();
                differing = next.differencesAfter(differing.getLast(), RECORDS_AT_ONCE)) {
            lacking.addAll(lackingAmong(differing));
        }
        return lacking;
    }

    /** The old store takes each write first. So a version that it lacks after the new one has shown it is not just on its way. */
    private List<List<String>> lackingAmong(List<List<String>> keys) {
        Map<List<String>, Version> inNew = new HashMap<>();
        ChunkDiff.look(ends, keys).forEach(each -> inNew.put(each.key(), each.ours()));
        return ChunkDiff.look(ends, keys).stream()
                .filter(each -> each.kind() != null
                        && each.theirs().compareTo(inNew.getOrDefault(each.key(), each.theirs())) < 0)
                .map(Contents.Comparison::key)
                .toList();
    }
}
