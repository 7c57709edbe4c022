package dev.switchback.router.sql.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.Part;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What one of the port's own statements gave. It has neither a tag nor a failure if an earlier error had it skipped. */
public final class Answer {
    private final List<List<byte @Nullable []>> rows = new ArrayList<>(1);
    private @Nullable String tag;
    private @Nullable Diagnostic failure;
    private @Nullable Consumer<Diagnostic> onFailure;
    private @Nullable Consumer<Diagnostic> onNotice;
    private @Nullable Consumer<Part> described;
    private @Nullable Reader reader;

    /** Takes a result of any size as it comes, with its values as text. */
    public interface Reader {
        void describe(ByteBuf columns);

        void addRow(List<byte @Nullable []> row);
    }

    public static Answer passedTo(Reader reader) {
        Answer answer = new Answer();
        answer.reader = reader;
        return answer;
    }

    boolean isPassedOn() {
        return reader != null;
    }

    static Answer describing(Consumer<Part> described) {
        Answer answer = new Answer();
        answer.described = described;
        return answer;
    }

    /** Is told at once, before anything that follows the statement is answered. */
    public Answer onFailure(Consumer<Diagnostic> listener) {
        onFailure = listener;
        return this;
    }

    /** Without this its notices are dropped. */
    public Answer onNotice(Consumer<Diagnostic> listener) {
        onNotice = listener;
        return this;
    }

    void addRow(List<byte @Nullable []> row) {
        if (reader == null) {
            rows.add(row);
        } else {
            reader.addRow(row);
        }
    }

    void describe(Part description) {
        if (described != null) {
            described.accept(description);
        } else if (reader != null && description.type() == Backend.ROW_DESCRIPTION) {
            reader.describe(description.body());
        }
    }

    void complete(String commandTag) {
        tag = commandTag;
    }

    void notice(Diagnostic notice) {
        if (onNotice != null) {
            onNotice.accept(notice);
        }
    }

    void fail(Diagnostic error) {
        failure = error;
        if (onFailure != null) {
            onFailure.accept(error);
        }
    }

    public boolean succeeded() {
        return tag != null;
    }

    public @Nullable String tag() {
        return tag;
    }

    public @Nullable Diagnostic failure() {
        return failure;
    }

    public List<List<byte @Nullable []>> rows() {
        return rows;
    }

    /** In the session's encoding, as all text on the wire is. */
    public List<List<@Nullable String>> textRows() {
        List<List<@Nullable String>> texts = new ArrayList<>();
        for (List<byte @Nullable []> row : rows) {
            List<@Nullable String> text = new ArrayList<>();
            row.forEach(value -> text.add(value == null ? null : new String(value, ISO_8859_1)));
            texts.add(text);
        }
        return texts;
    }

    /** Its first value, or nothing. */
    public String text() {
        byte[] first = rows.isEmpty() ? null : rows.getFirst().getFirst();
        return first == null ? "" : new String(first, ISO_8859_1);
    }

    public boolean isFalse() {
        return isFalse(0);
    }

    public boolean isFalse(int column) {
        return !rows.isEmpty() && Arrays.equals(rows.getFirst().get(column), new byte[1]);
    }
}
