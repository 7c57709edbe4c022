package dev.switchback.core.query;

import dev.switchback.core.state.Index;
import dev.switchback.core.state.Reversible;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.Basis;
import dev.switchback.protocol.operator.Command;
import java.util.Optional;

/** Holds a command to what its operator was shown. */
public final class Bases {
    private Bases() {}

    /** Of the running migration with this name, or else of the index. */
    public static Optional<Basis> of(State state, String name) {
        return state.migrating(name)
                .map(dataset -> of(dataset.running(), dataset.epoch()))
                .or(() -> state.search().migrating(name).map(index -> of(index.running(), epoch(state, index))))
                .or(() -> state.search()
                        .named(name)
                        .flatMap(index -> Optional.ofNullable(index.own())
                                .map(own -> new Basis(
                                        own.layout().id(),
                                        epoch(state, index),
                                        own.verifyRound(),
                                        index.migration() != null
                                                && index.running().approved()))
                                .or(() -> Optional.ofNullable(index.migration())
                                        .map(first -> of(first, epoch(state, index))))));
    }

    public static void require(State state, String name, Command command, Basis shown) {
        Basis present = of(state, name)
                .filter(basis -> basis.layout().equals(shown.layout()))
                .orElseThrow(() -> changed(name, "the one that was shown has ended, or was started again"));
        if (!isSafeAtAnyStep(command) && !present.equals(shown)) {
            throw changed(name, "it was at " + inWords(shown) + ", and is at " + inWords(present));
        }
    }

    /** A page that is a second old must never stand in the way of these. */
    private static boolean isSafeAtAnyStep(Command command) {
        return command instanceof Command.Rollback
                || command instanceof Command.Pause
                || command instanceof Command.Resume
                || command instanceof Command.SetThrottle;
    }

    private static Basis of(Reversible migration, Epoch epoch) {
        return new Basis(migration.layoutId(), epoch, migration.verifyRound(), migration.approved());
    }

    private static Epoch epoch(State state, Index index) {
        return state.dataset(index.dataset()).epoch();
    }

    private static String inWords(Basis basis) {
        return "epoch " + basis.epoch().value() + ", round " + basis.verifyRound()
                + (basis.approved() ? ", approved" : "");
    }

    private static ProblemException changed(String name, String how) {
        return ProblemException.refused(
                "changed_since_shown",
                name + " has changed since it was shown: " + how,
                "look at it again, then decide");
    }
}
