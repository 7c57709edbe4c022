package dev.switchback.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessageReaderTest {
    private static final int LONGEST_READ = 40_000;

    @Test
    void messagesComeOutAsTheyWentInHoweverTheyAreCut() {
        Random random = new Random(1);
        for (int round = 0; round < 300; round++) {
            ByteBuf sent = Unpooled.buffer();
            List<String> wanted = new ArrayList<>();
            for (int left = random.nextInt(12); left > 0; left--) {
                byte[] body = new byte[lengthNearALimit(random)];
                random.nextBytes(body);
                int start = sent.writerIndex();
                sent.writeByte(random.nextBoolean() ? 'D' : 'Q')
                        .writeInt(body.length + 4)
                        .writeBytes(body);
                wanted.add(ByteBufUtil.hexDump(sent, start, sent.writerIndex() - start));
            }

            assertThat(readAll(sent, random)).isEqualTo(wanted);
        }
    }

    private static int lengthNearALimit(Random random) {
        return switch (random.nextInt(4)) {
            case 0 -> random.nextInt(100_000);
            case 1 -> MessageReader.SMALL_BYTES - 8 + random.nextInt(8);
            default -> random.nextInt(4);
        };
    }

    private static List<String> readAll(ByteBuf sent, Random random) {
        MessageReader reader = new MessageReader((type, _) -> type == 'D');
        List<String> messages = new ArrayList<>();
        List<ByteBuf> reads = new ArrayList<>();
        StringBuilder message = new StringBuilder();
        while (sent.isReadable()) {
            int length = Math.min(sent.readableBytes(), 1 + random.nextInt(random.nextInt(3) == 0 ? LONGEST_READ : 6));
            reads.add(Unpooled.buffer(length).writeBytes(sent, length));
            reader.add(reads.getLast());
            for (Part part = reader.next(); part != null; part = reader.next()) {
                assertThat(part.isFirst()).isEqualTo(message.isEmpty());
                if (part.isFirst() && !part.isLast()) {
                    assertThat(part.type()).isEqualTo('D');
                    assertThat(part.bytes().readableBytes()).isGreaterThanOrEqualTo(MessageReader.SMALL_BYTES);
                }
                message.append(ByteBufUtil.hexDump(part.bytes()));
                if (part.isLast()) {
                    messages.add(message.toString());
                    message.setLength(0);
                }
            }
            assertThat(reader.unreadBytes()).isLessThan(MessageReader.SMALL_BYTES);
        }
        assertThat(reader.heldBytes()).isZero();
        assertThat(reads).allMatch(read -> read.refCnt() == 0);
        return messages;
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 3, 1 << 30, Integer.MAX_VALUE, Integer.MIN_VALUE})
    void aLengthThatNoMessageHasIsRefused(int length) {
        MessageReader reader = new MessageReader((_, _) -> false);
        reader.add(Unpooled.buffer().writeByte('Q').writeInt(length));

        assertThatThrownBy(reader::next).isInstanceOf(WireException.class);
    }

    @Test
    void aDamagedBodyIsReadOrRefusedAndNothingElse() {
        Random random = new Random(2);
        List<Consumer<ByteBuf>> readers = List.of(Diagnostic::read, Backend::readValues, Wire::readText, Wire::readInt);
        int refused = 0;
        for (int round = 0; round < 20_000; round++) {
            ByteBuf body = Unpooled.buffer();
            random.ints(random.nextInt(16), -2, 4).forEach(body::writeByte);
            try {
                readers.get(round % readers.size()).accept(body);
            } catch (WireException malformed) {
                refused++;
            }
        }
        assertThat(refused).isBetween(1000, 19_000);
    }
}
