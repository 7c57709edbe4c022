package dev.switchback.pgwire;

import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;
import java.util.Map;

/** The fields of an ErrorResponse or a NoticeResponse, in their order. */
public record Diagnostic(Map<Character, String> fields) {
    private static final char SHOWN_SEVERITY = 'S';
    private static final char SEVERITY = 'V';
    private static final char CODE = 'C';
    private static final char MESSAGE = 'M';
    private static final char ROUTINE = 'R';
    private static final char CONTEXT = 'W';

    public static Diagnostic read(ByteBuf body) {
        Map<Character, String> fields = new LinkedHashMap<>();
        for (char field = Wire.readType(body); field != 0; field = Wire.readType(body)) {
            fields.put(field, Wire.readText(body));
        }
        return new Diagnostic(fields);
    }

    public static Diagnostic error(String sqlState, String message) {
        return of("ERROR", sqlState, message);
    }

    public static Diagnostic warning(String sqlState, String message) {
        return of("WARNING", sqlState, message);
    }

    private static Diagnostic of(String severity, String sqlState, String message) {
        return new Diagnostic(Map.of())
                .with(SHOWN_SEVERITY, severity)
                .with(SEVERITY, severity)
                .with(CODE, sqlState)
                .with(MESSAGE, Wire.encoded(message.replace('\0', ' ')));
    }

    public String code() {
        return fields.getOrDefault(CODE, "");
    }

    public boolean is(String sqlState) {
        return code().equals(sqlState);
    }

    public String message() {
        return Wire.decoded(fields.getOrDefault(MESSAGE, ""));
    }

    /** The server's function that raised it, whose name is not translated as a message is. */
    public String context() {
        return fields.getOrDefault(CONTEXT, "");
    }

    public String routine() {
        return fields.getOrDefault(ROUTINE, "");
    }

    /** The warning that a commit's wait for a synchronous standby was cancelled has no code, and its words may be translated. */
    public boolean tellsOfCancelledWait() {
        return routine().equals("SyncRepWaitForLSN");
    }

    /** Whether its sender closes the connection after it. */
    public boolean isFatal() {
        return "FATAL".equals(fields.get(SEVERITY)) || "PANIC".equals(fields.get(SEVERITY));
    }

    public Diagnostic asFatal() {
        return isFatal() ? this : with(SHOWN_SEVERITY, "FATAL").with(SEVERITY, "FATAL");
    }

    public Diagnostic withRoutine(String routine) {
        return with(ROUTINE, routine);
    }

    public Diagnostic withoutContext() {
        Map<Character, String> kept = new LinkedHashMap<>(fields);
        kept.remove(CONTEXT);
        return new Diagnostic(kept);
    }

    private Diagnostic with(char field, String value) {
        Map<Character, String> changed = new LinkedHashMap<>(fields);
        changed.put(field, value);
        return new Diagnostic(changed);
    }

    /** The type is {@link Backend#ERROR} or {@link Backend#NOTICE}. */
    public void writeTo(ByteBuf out, char type) {
        int begun = Wire.begin(out, type);
        fields.forEach((field, value) -> Wire.writeText(out.writeByte(field), value));
        Wire.end(out.writeByte(0), begun);
    }
}
