package dev.switchback.stores.postgres.move.schema;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.MoveDesign;
import dev.switchback.stores.postgres.model.MoveSchema;
import java.util.List;

/** A move that release 0.5 or an earlier one began. Its design lacks what later ones prove, so it is only ever given back. */
public final class EarlierMove {
    private static final String BEGUN = "release 0.5 or an earlier one began this move";

    /** The controllers detach a move of which every link reports this. */
    public static final Blocker FAULT = Blocker.of(
            Blocker.EARLIER_RELEASE,
            BEGUN + ", so it goes back to the old store once all of its servers answer",
            "then begin it afresh: switchback start FILE");

    private EarlierMove() {}

    public static void refuseToAttach(MoveDesign design) {
        if (MoveSchema.of(design.structures()).isOfAnEarlierRelease()) {
            throw new ProblemException(Problem.refused(List.of(Blocker.of(
                    Blocker.EARLIER_RELEASE,
                    BEGUN + ", so its new store cannot be attached again",
                    "switchback start FILE removes it and begins afresh, as rollback --all and a new start do"))));
        }
    }
}
