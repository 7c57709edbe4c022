package dev.switchback.pgwire;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;

/** The messages that a client sends. */
public final class Frontend {
    public static final char BIND = 'B';
    public static final char CLOSE = 'C';
    public static final char COPY_DATA = 'd';
    public static final char COPY_DONE = 'c';
    public static final char COPY_FAIL = 'f';
    public static final char DESCRIBE = 'D';
    public static final char EXECUTE = 'E';
    public static final char FLUSH = 'H';
    public static final char FUNCTION_CALL = 'F';
    public static final char PARSE = 'P';
    public static final char PASSWORD = 'p';
    public static final char QUERY = 'Q';
    public static final char SYNC = 'S';
    public static final char TERMINATE = 'X';

    /** What a Describe or a Close is about. */
    public static final char STATEMENT = 'S';

    public static final char PORTAL = 'P';

    // A connection's first message has no type, and one of these in its place.
    static final int PROTOCOL_3 = 3 << 16;
    static final int CANCEL_REQUEST = 80877102;
    static final int TLS_REQUEST = 80877103;
    static final int GSS_REQUEST = 80877104;

    private static final int BINARY = 1;

    private Frontend() {}

    public static void query(ByteBuf out, CharSequence sql) {
        int begun = Wire.begin(out, QUERY);
        Wire.end(Wire.writeText(out, sql), begun);
    }

    public static void parse(ByteBuf out, String statement, String sql) {
        parse(out, statement, sql, List.of());
    }

    public static void parse(ByteBuf out, String statement, CharSequence sql, List<Integer> parameterTypes) {
        int begun = Wire.begin(out, PARSE);
        Wire.writeText(Wire.writeText(out, statement), sql).writeShort(parameterTypes.size());
        parameterTypes.forEach(out::writeInt);
        Wire.end(out, begun);
    }

    public static void describe(ByteBuf out, char kind, String name) {
        int begun = Wire.begin(out, DESCRIBE);
        Wire.end(Wire.writeText(out.writeByte(kind), name), begun);
    }

    /** Its parameters and its results are in binary form. */
    public static void bind(ByteBuf out, String portal, String statement, List<byte[]> parameters) {
        bind(out, portal, statement, parameters, false);
    }

    public static void bind(ByteBuf out, String portal, String statement, List<byte[]> parameters, boolean givesText) {
        int begun = Wire.begin(out, BIND);
        Wire.writeText(Wire.writeText(out, portal), statement);
        out.writeShort(1).writeShort(BINARY).writeShort(parameters.size());
        for (byte[] parameter : parameters) {
            out.writeInt(parameter.length).writeBytes(parameter);
        }
        Wire.end(out.writeShort(1).writeShort(givesText ? 0 : BINARY), begun);
    }

    public static void execute(ByteBuf out, String portal) {
        int begun = Wire.begin(out, EXECUTE);
        Wire.end(Wire.writeText(out, portal).writeInt(0), begun);
    }

    public static void close(ByteBuf out, char what, String name) {
        int begun = Wire.begin(out, CLOSE);
        Wire.end(Wire.writeText(out.writeByte(what), name), begun);
    }

    static void startup(ByteBuf out, Map<String, String> parameters) {
        int begun = Wire.beginUntyped(out);
        out.writeInt(PROTOCOL_3);
        parameters.forEach((name, value) -> Wire.writeText(Wire.writeText(out, name), value));
        Wire.end(out.writeByte(0), begun);
    }

    static void tlsRequest(ByteBuf out) {
        int begun = Wire.beginUntyped(out);
        Wire.end(out.writeInt(TLS_REQUEST), begun);
    }

    static void cancelRequest(ByteBuf out, long key) {
        int begun = Wire.beginUntyped(out);
        Wire.end(out.writeInt(CANCEL_REQUEST).writeLong(key), begun);
    }

    static void password(ByteBuf out, String password) {
        int begun = Wire.begin(out, PASSWORD);
        Wire.end(Wire.writeText(out, password), begun);
    }

    static void saslStart(ByteBuf out, String mechanism, byte[] first) {
        int begun = Wire.begin(out, PASSWORD);
        Wire.end(Wire.writeText(out, mechanism).writeInt(first.length).writeBytes(first), begun);
    }

    static void saslContinue(ByteBuf out, byte[] answer) {
        int begun = Wire.begin(out, PASSWORD);
        Wire.end(out.writeBytes(answer), begun);
    }
}
