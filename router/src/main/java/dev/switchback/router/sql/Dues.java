package dev.switchback.router.sql;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.Frontend;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The messages that a server has yet to answer, which tells whose each reply is: the client's, or the port's own. */
final class Dues {
    /** Stands for a message that the port answers itself, in its turn. */
    static final char UNSENT = 0;

    private static final class Due {
        final char type;
        /** Null for the client's. */
        @Nullable
        Answer answer;

        @Nullable
        Runnable ifAnswered;

        /** If the server refuses or skips it. */
        @Nullable
        Runnable otherwise;

        Due(char type, @Nullable Answer answer, @Nullable Runnable ifAnswered, @Nullable Runnable otherwise) {
            this.type = type;
            this.answer = answer;
            this.ifAnswered = ifAnswered;
            this.otherwise = otherwise;
        }

        boolean endsWithReady() {
            return type == Frontend.QUERY || type == Frontend.SYNC || type == Frontend.FUNCTION_CALL;
        }
    }

    private final ArrayDeque<Due> dues = new ArrayDeque<>(4);
    /** After an error in the extended protocol, the server ignores all up to a Sync. */
    private boolean skipping;

    private boolean quiet = true;

    int size() {
        return dues.size();
    }

    /** Whether the last thing that the server did, or will do unasked, was to say that it is ready. */
    boolean isQuiet() {
        return quiet;
    }

    /** For the reply that comes next. Null if it is the client's, or nothing is due. */
    @Nullable
    Answer answer() {
        return dues.isEmpty() ? null : dues.getFirst().answer;
    }

    boolean isAtClients() {
        return !dues.isEmpty() && dues.getFirst().answer == null;
    }

    boolean hasClients() {
        return dues.stream().anyMatch(due -> due.answer == null);
    }

    void expect(char type, @Nullable Answer answer, @Nullable Runnable ifAnswered, @Nullable Runnable otherwise) {
        skipping &= type != Frontend.SYNC;
        if (skipping) {
            run(otherwise);
        } else if (type == UNSENT && dues.isEmpty()) {
            run(ifAnswered);
        } else {
            quiet = false;
            dues.add(new Due(type, answer, ifAnswered, otherwise));
        }
    }

    /** Waits on the ReadyForQuery that a simple query brings anyway. False if the last message is none. */
    boolean followLastQuery(Runnable then) {
        Due last = dues.peekLast();
        if (last == null || !last.endsWithReady() || last.ifAnswered != null) {
            return false;
        }
        last.ifAnswered = then;
        return true;
    }

    /** Nobody hears of what is under way. */
    void abandon() {
        for (Due due : dues) {
            due.answer = new Answer();
            due.ifAnswered = null;
        }
    }

    /** After each reply but an error. */
    void replied(char reply) {
        Due due = dues.peekFirst();
        if (due == null || !(due.endsWithReady() ? reply == Backend.READY : ends(reply))) {
            return;
        }
        dues.removeFirst();
        if (reply == Backend.READY) {
            quiet = dues.stream().allMatch(next -> next.type == UNSENT) && !skipping;
        }
        run(due.ifAnswered);
        while (!dues.isEmpty() && dues.getFirst().type == UNSENT) {
            run(dues.removeFirst().ifAnswered);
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
        Due failed = dues.getFirst();
        Answer answer = failed.answer;
        if (failed.endsWithReady()) {
            run(failed.otherwise);
        } else {
            List<Due> skipped = new ArrayList<>();
            while (!dues.isEmpty() && dues.getFirst().type != Frontend.SYNC) {
                skipped.add(dues.removeFirst());
            }
            skipping = dues.isEmpty();
            skipped.reversed().forEach(due -> run(due.otherwise));
            for (Due due : skipped) {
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
