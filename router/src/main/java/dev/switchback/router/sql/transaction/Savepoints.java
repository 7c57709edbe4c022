package dev.switchback.router.sql.transaction;

import dev.switchback.router.sql.text.SavepointStep;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The savepoints that a client's block has on its server. A statement about one counts once the server has completed it. */
public final class Savepoints {
    private static final int MOST = 64;

    private final Deque<SavepointStep> sent = new ArrayDeque<>(0);
    private final Deque<SavepointStep> innermost = new ArrayDeque<>(0);
    private boolean hasForgottenAny;

    public void noteSent(List<SavepointStep> steps) {
        sent.addAll(steps);
    }

    /** The server skips the rest of the request. */
    public void noteFailed() {
        sent.clear();
    }

    public void noteCompleted(String tag) {
        SavepointStep step = sent.peekFirst();
        if (step == null || !step.verb().name().equals(tag)) {
            return;
        }
        sent.removeFirst();
        switch (step.verb()) {
            case SAVEPOINT -> make(step);
            case ROLLBACK -> dropAllAfter(step);
            case RELEASE -> {
                dropAllAfter(step);
                innermost.pollLast();
            }
        }
    }

    private void make(SavepointStep step) {
        if (innermost.size() == MOST) {
            innermost.removeFirst();
            hasForgottenAny = true;
        }
        innermost.add(step);
    }

    private void dropAllAfter(SavepointStep step) {
        while (!innermost.isEmpty() && !innermost.getLast().name().equals(step.name())) {
            innermost.removeLast();
        }
    }

    /** Undoes just what an error has spoilt, and leaves a block open. Null if that is not known. */
    @Nullable
    String undoingSql() {
        if (innermost.isEmpty()) {
            return hasForgottenAny ? null : "ROLLBACK AND CHAIN";
        }
        return "ROLLBACK TO \"" + innermost.getLast().name().replace("\"", "\"\"") + "\"";
    }
}
