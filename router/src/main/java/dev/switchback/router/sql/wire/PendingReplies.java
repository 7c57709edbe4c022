package dev.switchback.router.sql.wire;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.Frontend;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The messages that a server has yet to answer, which tells whose each reply is: the client's, or the port's own. */
final class PendingReplies {
    /** Stands for a message that the port answers itself, in its turn. */
    static final char UNSENT = 0;

    private static final class Expected {
        final char type;
        /** Null for the client's. */
        @Nullable
        Answer answer;

        @Nullable
        Runnable ifAnswered;

        /** If the server refuses or skips it. */
        @Nullable
        Runnable otherwise;

        Expected(char type, @Nullable Answer answer, @Nullable Runnable ifAnswered, @Nullable Runnable otherwise) {
            this.type = type;
            this.answer = answer;
            this.ifAnswered = ifAnswered;
            this.otherwise = otherwise;
        }

        boolean endsWithReady() {
            return type == Frontend.QUERY || type == Frontend.SYNC || type == Frontend.FUNCTION_CALL;
        }
    }

    private final ArrayDeque<Expected> pending = new ArrayDeque<>(4);
    /** After an error in the extended protocol, the server ignores all up to a Sync. */
    private boolean skipping;

    private boolean quiet = true;
    private int readiesAwaited;

    int size() {
        return pending.size();
    }

    /** Whether the last thing that the server did, or will do unasked, was to say that it is ready. */
    boolean isQuiet() {
        return quiet;
    }

    /** For the reply that comes next. Null if it is the client's, or nothing is due. */
    @Nullable
    Answer answer() {
        return pending.isEmpty() ? null : pending.getFirst().answer;
    }

    boolean awaitsReady() {
        return readiesAwaited > 0;
    }

    boolean isAtClients() {
        return !pending.isEmpty() && pending.getFirst().answer == null;
    }

    boolean hasClients() {
        return pending.stream().anyMatch(due -> due.answer == null);
    }

    void expect(char type, @Nullable Answer answer, @Nullable Runnable ifAnswered, @Nullable Runnable otherwise) {
        skipping &= type != Frontend.SYNC;
        if (skipping) {
            run(otherwise);
        } else if (type == UNSENT && pending.isEmpty()) {
            run(ifAnswered);
        } else {
            quiet = false;
            pending.add(new Expected(type, answer, ifAnswered, otherwise));
            readiesAwaited += pending.getLast().endsWithReady() ? 1 : 0;
        }
    }

    /** Waits on the ReadyForQuery that a simple query brings anyway. False if the last message is none. */
    boolean followLastQuery(Runnable then) {
        Expected last = pending.peekLast();
        if (last == null || !last.endsWithReady() || last.ifAnswered != null) {
            return false;
        }
        last.ifAnswered = then;
        return true;
    }

    /** Nobody hears of what is under way. */
    void abandon() {
        for (Expected due : pending) {
            due.answer = new Answer();
            due.ifAnswered = null;
        }
    }

    /** After each reply but an error. */
    void replied(char reply) {
        Expected due = pending.peekFirst();
        if (due == null || !(due.endsWithReady() ? reply == Backend.READY : ends(reply))) {
            return;
        }
        pending.removeFirst();
        if (reply == Backend.READY) {
            readiesAwaited--;
            quiet = pending.stream().allMatch(next -> next.type == UNSENT) && !skipping;
        }
        run(due.ifAnswered);
        while (!pending.isEmpty() && pending.getFirst().type == UNSENT) {
            run(pending.removeFirst().ifAnswered);
        }
    }

    private static boolean ends(char reply) {
        return switch (reply) {
            case Backend.PARSE_COMPLETE,
                    Backend.BIND_COMPLETE,
                    Backend.CLOSE_COMPLETE,
                    Backend.ROW_DESCRIPTION,
                    Backend.NO_DATA,
                    Backend.COMMAND_COMPLETE,
                    Backend.EMPTY_QUERY,
                    Backend.PORTAL_SUSPENDED -> true;
            default -> false;
        };
    }

    /**
     * Gives up all that the error makes the server skip, last first. Says whether the error is the client's to hear of.
     *
     * @param stranded takes whoever waited on a query that is skipped, and so brings no ReadyForQuery
     */
    boolean failed(Diagnostic error, Consumer<Runnable> stranded) {
        Expected failed = pending.getFirst();
        Answer answer = failed.answer;
        if (failed.endsWithReady()) {
            run(failed.otherwise);
        } else {
            List<Expected> skipped = new ArrayList<>();
            while (!pending.isEmpty() && pending.getFirst().type != Frontend.SYNC) {
                readiesAwaited -= pending.getFirst().endsWithReady() ? 1 : 0;
                skipped.add(pending.removeFirst());
            }
            skipping = pending.isEmpty();
            skipped.reversed().forEach(due -> run(due.otherwise));
            for (Expected due : skipped) {
                if (due.endsWithReady() && due.ifAnswered != null) {
                    stranded.accept(due.ifAnswered);
                }
            }
        }
        if (answer != null) {
            answer.fail(error);
        }
        return answer == null;
    }

    private static void run(@Nullable Runnable action) {
        if (action != null) {
            action.run();
        }
    }
}
