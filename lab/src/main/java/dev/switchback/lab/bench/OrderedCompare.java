package dev.switchback.lab.bench;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Compares the flat table on two servers, byte for byte: each core merges one range of both, in the order of the key. */
final class OrderedCompare {
    private static final int HEADER_BYTES = 19;

    /** A row begins with its number of fields, and the length of the first, which is the id. */
    private static final int ID_OFFSET = 6;

    private static final long END = Long.MAX_VALUE;

    private final Messages rows;
    private byte[] row = {};
    private long id;

    /** The output of a binary {@code COPY}, as the driver gives it. */
    interface Messages {
        byte[] readFromCopy() throws SQLException;
    }

    private OrderedCompare(Messages rows) throws SQLException {
        this.rows = rows;
        byte[] first = rows.readFromCopy();
        take(Arrays.copyOfRange(first, HEADER_BYTES, first.length));
    }

    /** The ids that differ. Under load, some differ only because a write came between the two readings. */
    static List<Long> differences(Connection source, Connection target, KeyRange range) throws SQLException {
        String order = "ORDER BY id";
        return differences(
                TableCopy.rows(source, range, order)::readFromCopy, TableCopy.rows(target, range, order)::readFromCopy);
    }

    static List<Long> differences(Messages source, Messages target) throws SQLException {
        OrderedCompare left = new OrderedCompare(source);
        OrderedCompare right = new OrderedCompare(target);
        List<Long> ids = new ArrayList<>();
        while (left.id != END || right.id != END) {
            long id = Math.min(left.id, right.id);
            if (!Arrays.equals(left.row, right.row)) {
                ids.add(id);
            }
            left.pass(id);
            right.pass(id);
        }
        return ids;
    }

    private void pass(long compared) throws SQLException {
        if (id == compared) {
            take(rows.readFromCopy());
        }
    }

    private void take(byte[] message) throws SQLException {
        row = message;
        id = message.length > ID_OFFSET ? ByteBuffer.wrap(message).getLong(ID_OFFSET) : END;
        // That was the format's trailer, and one more read ends the command.
        if (id == END && rows.readFromCopy() != null) {
            throw new IllegalStateException("COPY went on after its trailer");
        }
    }
}
