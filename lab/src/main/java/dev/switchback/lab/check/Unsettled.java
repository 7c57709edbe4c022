package dev.switchback.lab.check;

import dev.switchback.lab.history.Content;
import dev.switchback.lab.history.Exchange;
import dev.switchback.protocol.data.Operation;
import java.util.List;
import java.util.Optional;

/**
 * P1 for a reading of one store of two, under load. It must hold all that a client had been told when it began. Beyond
 * that the stores owe each other nothing yet, so such a reading says nothing of what a later one may show.
 */
final class Unsettled {
    private Unsettled() {}

    static Optional<Violation> check(int key, Glimpse.Stored stored, List<SeenVersion> states, Doubts doubts) {
        int told = states.size() - 1;
        while (told > 0 && states.get(told).latest() >= stored.from()) {
            told--;
        }
        for (int index = told; index < states.size(); index++) {
            SeenVersion state = states.get(index);
            if (state.writer != null && state.writer.sent() > stored.to()) {
                break;
            }
            List<Exchange> unseen = doubts.mayHaveHeld(index, stored.to()).toList();
            boolean explained = stored.content() == Content.ABSENT
                    ? unseen.stream().anyMatch(write -> write.kind() == Operation.Kind.DELETE)
                    : stored.follows(state, unseen);
            if (explained || stored.fits(state)) {
                return Optional.empty();
            }
        }
        return Optional.of(stored.cannotFollow(key, states.get(told)));
    }
}
