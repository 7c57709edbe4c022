package dev.switchback.cli;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.function.Supplier;
import tools.jackson.databind.node.ObjectNode;

/** Results on stdout, as text or as one JSON document. Everything else goes to stderr. */
final class Output {
    private static final String ERASE_LINE = "\r\033[K";
    private static final String CLEAR_SCREEN = "\033[H\033[J";
    private static final String WRAP_OFF = "\033[?7l";
    private static final String WRAP_ON = "\033[?7h";
    private static final Duration BETWEEN_PROGRESS_LINES = Duration.ofSeconds(5);

    private final PrintWriter out;
    private final PrintWriter err;
    private final boolean terminal;
    private final boolean json;
    private boolean lineIsDrawn;
    private String lastStage = "";
    private Deadline nextProgressLine = Deadline.after(Duration.ZERO);

    Output(ProcessContext surroundings, boolean json) {
        this.out = surroundings.out();
        this.err = surroundings.err();
        this.terminal = surroundings.terminal();
        this.json = json;
    }

    /** {@code parts} are written as one JSON object, a later part's fields over an earlier one's. */
    void result(Supplier<String> text, Object... parts) {
        data(() -> Printable.lines(text.get()), parts);
    }

    /** A result for a program, whose text is changed only on its way to a terminal. */
    void data(Supplier<String> text, Object... parts) {
        eraseProgress();
        out.println(
                json
                        ? merged(parts).toPrettyString()
                        : (terminal ? Printable.lines(text.get()) : text.get()).stripTrailing());
        out.flush();
    }

    /** A result that says what a command did or, in a dry run, would do. */
    void outcome(boolean dryRun, String message, Object asJson) {
        result(() -> (dryRun ? "dry run, nothing changed: " : "") + message, asJson);
    }

    /** One of a series of results. It replaces the last on a terminal, and in JSON it is one line. */
    void frame(String text, Object... parts) {
        if (json) {
            out.println(merged(parts));
        } else {
            String shown = Printable.lines(text).stripTrailing();
            out.println(terminal ? CLEAR_SCREEN + shown : shown + "\n");
        }
        if (out.checkError()) {
            throw new ProblemException(500, "output_closed", "nothing reads the output any more");
        }
    }

    void failure(Problem problem, Object... further) {
        note(
                problem.blockers().isEmpty()
                        ? (ExitCode.of(problem) == ExitCode.REFUSED ? "refused: " : "error: ") + problem.detail()
                        : StatusText.blockers("refused", problem.blockers()).stripTrailing());
        if (json) {
            result(() -> "", merged(problem), merged(further));
        }
    }

    void note(String line) {
        eraseProgress();
        err.println(Printable.lines(line));
        err.flush();
    }

    /** Says of a result in words what its JSON has in a field. */
    void afterword(String line) {
        if (!json) {
            note(line);
        }
    }

    void prompt(String question) {
        err.print(question);
        err.flush();
    }

    /** Redraws the line on a terminal. Elsewhere it prints a line when the stage changes, and now and then. */
    void progress(String stage, String line) {
        if (terminal) {
            // A line that wrapped could not be drawn over.
            prompt(ERASE_LINE + WRAP_OFF + Printable.line(line.replace('\n', ' ')) + WRAP_ON);
            lineIsDrawn = true;
        } else if (!stage.equals(lastStage) || nextProgressLine.hasPassed()) {
            note(line);
            lastStage = stage;
            nextProgressLine = Deadline.after(BETWEEN_PROGRESS_LINES);
        }
    }

    private void eraseProgress() {
        if (lineIsDrawn) {
            prompt(ERASE_LINE);
            lineIsDrawn = false;
        }
    }

    private static ObjectNode merged(Object... parts) {
        ObjectNode all = Json.MAPPER.createObjectNode();
        for (Object part : parts) {
            all.setAll(Json.MAPPER.<ObjectNode>valueToTree(part));
        }
        return all;
    }
}
