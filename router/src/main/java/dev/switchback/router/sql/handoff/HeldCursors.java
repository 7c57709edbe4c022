package dev.switchback.router.sql.handoff;

import dev.switchback.router.sql.text.SessionClues;
import dev.switchback.router.sql.wire.Answer;
import dev.switchback.router.sql.wire.Upstream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A session's cursors WITH HOLD, as its server last listed them. They can follow only if that server is still there to be read. */
public final class HeldCursors {
    public static final String ANCHOR = "a cursor WITH HOLD";

    /** Only reading it would tell. */
    public static final String DOUBT = ANCHOR + ", if that has over 8 MB or anonymous records";

    private final SessionClues clues;
    private final List<HeldCursor> listed = new ArrayList<>(0);
    private int taken;

    HeldCursors(SessionClues clues) {
        this.clues = clues;
    }

    void list(List<HeldCursor> cursors) {
        listed.clear();
        listed.addAll(cursors);
        taken = 0;
        if (cursors.isEmpty()) {
            clues.noteNoHeldCursor();
        }
    }

    boolean needTheirServer() {
        return taken < listed.size();
    }

    long heldBytes() {
        return listed.stream().mapToLong(HeldCursor::heldBytes).sum();
    }

    /** Once the session is sure to leave this server. It stops at the first that cannot follow. */
    void takeFrom(Upstream server, Runnable then) {
        if (!needTheirServer()) {
            then.run();
            return;
        }
        listed.get(taken).takeFrom(server, canFollow -> {
            if (canFollow) {
                taken++;
                takeFrom(server, then);
            } else {
                then.run();
            }
        });
    }

    void declareAt(Upstream next, Consumer<Boolean> then) {
        if (listed.stream().anyMatch(HeldCursor::isForwardOnly) && !clues.mayRenumberRows()) {
            then.accept(false);
            return;
        }
        List<Answer> declared =
                listed.stream().map(cursor -> cursor.declareAt(next)).toList();
        next.whenQuiet(() -> then.accept(declared.stream().allMatch(Answer::succeeded)));
    }

    /** The next server has their rows now. */
    void noteArrived() {
        list(listed.stream().map(HeldCursor::withoutRows).toList());
    }
}
