package dev.switchback.pgwire;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages that a server sends. */
public final class Backend {
    public static final char AUTHENTICATION = 'R';
    public static final char BIND_COMPLETE = '2';
    public static final char CLOSE_COMPLETE = '3';
    public static final char COMMAND_COMPLETE = 'C';
    public static final char COPY_DATA = 'd';
    public static final char COPY_IN = 'G';
    public static final char COPY_OUT = 'H';
    public static final char DATA_ROW = 'D';
    public static final char EMPTY_QUERY = 'I';
    public static final char ERROR = 'E';
    public static final char FUNCTION_RESULT = 'V';
    public static final char KEY_DATA = 'K';
    public static final char NEGOTIATE_PROTOCOL = 'v';
    public static final char NO_DATA = 'n';
    public static final char NOTICE = 'N';
    public static final char NOTIFICATION = 'A';
    public static final char PARAMETER_DESCRIPTION = 't';
    public static final char PARAMETER_STATUS = 'S';
    public static final char PARSE_COMPLETE = '1';
    public static final char PORTAL_SUSPENDED = 's';
    public static final char READY = 'Z';
    public static final char ROW_DESCRIPTION = 'T';

    // What a ReadyForQuery says of the transaction.
    public static final char IDLE = 'I';
    public static final char IN_BLOCK = 'T';
    public static final char FAILED = 'E';

    // The steps of an Authentication message.
    static final int ACCEPTED = 0;
    static final int CLEAR_PASSWORD = 3;
    static final int MD5_PASSWORD = 5;
    static final int SASL = 10;
    static final int SASL_CONTINUE = 11;
    static final int SASL_FINAL = 12;

    private Backend() {}

    public static void accepted(ByteBuf out, long cancelKey) {
        authentication(out, ACCEPTED, new byte[0]);
        int begun = Wire.begin(out, KEY_DATA);
        Wire.end(out.writeLong(cancelKey), begun);
    }

    public static void ready(ByteBuf out, char status) {
        int begun = Wire.begin(out, READY);
        Wire.end(out.writeByte(status), begun);
    }

    public static void commandComplete(ByteBuf out, String tag) {
        int begun = Wire.begin(out, COMMAND_COMPLETE);
        Wire.end(Wire.writeText(out, tag), begun);
    }

    public static void parameterStatus(ByteBuf out, String name, String value) {
        int begun = Wire.begin(out, PARAMETER_STATUS);
        Wire.end(Wire.writeText(Wire.writeText(out, name), value), begun);
    }

    public static void noParameters(ByteBuf out) {
        int begun = Wire.begin(out, PARAMETER_DESCRIPTION);
        Wire.end(out.writeShort(0), begun);
    }

    /** The values of a DataRow, or those of a Bind from their count on. */
    public static List<byte @Nullable []> readValues(ByteBuf body) {
        List<byte @Nullable []> values = new ArrayList<>();
        for (int left = Wire.readCount(body); left > 0; left--) {
            int length = Wire.readInt(body);
            values.add(length == -1 ? null : Wire.readBytes(body, length));
        }
        return values;
    }

    static void authentication(ByteBuf out, int step, byte[] data) {
        int begun = Wire.begin(out, AUTHENTICATION);
        Wire.end(out.writeInt(step).writeBytes(data), begun);
    }

    static void onlyProtocol3(ByteBuf out, List<String> unknownOptions) {
        int begun = Wire.begin(out, NEGOTIATE_PROTOCOL);
        out.writeInt(Frontend.PROTOCOL_3).writeInt(unknownOptions.size());
        unknownOptions.forEach(option -> Wire.writeText(out, option));
        Wire.end(out, begun);
    }
}
