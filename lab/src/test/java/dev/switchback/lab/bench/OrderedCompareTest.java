package dev.switchback.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

class OrderedCompareTest {
    @Test
    void findsChangedMissingAndExtraRows() throws SQLException {
        assertThat(OrderedCompare.differences(
                        copyOf(row(1, 'a'), row(2, 'b'), row(3, 'c'), row(5, 'e')),
                        copyOf(row(2, 'b'), row(3, 'X'), row(4, 'd'), row(5, 'e'), row(6, 'f'))))
                .containsExactly(1L, 3L, 4L, 6L);
    }

    @Test
    void eitherSideMayBeEmpty() throws SQLException {
        assertThat(OrderedCompare.differences(copyOf(), copyOf())).isEmpty();
        assertThat(OrderedCompare.differences(copyOf(row(1, 'a')), copyOf())).containsExactly(1L);
    }

    private static byte[] row(long id, char value) {
        return ByteBuffer.allocate(19)
                .putShort((short) 2)
                .putInt(8)
                .putLong(id)
                .putInt(1)
                .put((byte) value)
                .array();
    }

    /** The header travels with the first row, or with the trailer if there is none. */
    private static OrderedCompare.Messages copyOf(byte[]... rows) {
        Deque<byte[]> messages = new ArrayDeque<>(List.of(rows));
        messages.add(new byte[] {-1, -1});
        byte[] first = messages.remove();
        messages.push(ByteBuffer.allocate(19 + first.length).put(19, first).array());
        return messages::poll;
    }
}
