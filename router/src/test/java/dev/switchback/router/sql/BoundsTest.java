package dev.switchback.router.sql;

import static dev.switchback.router.sql.RawClient.SYNC;
import static dev.switchback.router.sql.RawClient.bindAndRun;
import static dev.switchback.router.sql.RawClient.message;
import static dev.switchback.router.sql.RawClient.parse;
import static dev.switchback.router.sql.RawClient.query;
import static dev.switchback.router.sql.RawClient.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.pgwire.WireException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No client can take more than its part of a router, or end any session but its own. */
class BoundsTest extends PortFixture {
    private static final int ROOM_BYTES = 1 << 20;
    private static final int LARGE_BYTES = 20 * ROOM_BYTES;

    @ParameterizedTest
    @ValueSource(strings = {"ALONE", "OLD", "NEW"})
    void messagesFarLargerThanTheRouterStream(String mode) {
        router.capacityBytes = ROOM_BYTES;
        store.turn(mode);
        try (RawClient client = client()) {
            assertThat(client.send(parse("", "SELECT $1::bytea")
                                    .andThen(bindAndRun("", new byte[LARGE_BYTES]))
                                    .andThen(SYNC))
                            .read())
                    .isEqualTo("1 2 D:" + LARGE_BYTES + " bytes C:SELECT 1 Z:I");

            client.send(query("COPY notes FROM STDIN")).readUntil('G');
            assertThat(client.send(message('d', "1\t" + "x".repeat(LARGE_BYTES) + "\n")
                                    .andThen(message('c', "")))
                            .read())
                    .isEqualTo("C:COPY 1 Z:I");
        }
    }

    @Test
    void aClientThatDoesNotReadHoldsUpItsServer() throws Exception {
        router.capacityBytes = ROOM_BYTES;
        try (RawClient client = client()) {
            client.setReading(false);
            client.send(query("SELECT repeat('x', 10000) FROM generate_series(1, 10000)"));
            await(() -> store.hasSessionWaitingFor("ClientWrite"));
            client.setReading(true);

            assertThat(client.read()).endsWith("C:SELECT 10000 Z:I");
        }
    }

    @Test
    void aLongPipelineIsServedInOneTransaction() {
        router.capacityBytes = ROOM_BYTES;
        try (RawClient client = client()) {
            client.ask("SELECT 1");
            handOff("NEW");
            client.send(out -> {
                for (int id = 0; id < 20_000; id++) {
                    run("INSERT INTO notes VALUES (" + id + ")").accept(out);
                }
                SYNC.accept(out);
            });

            assertThat(client.read()).doesNotContain("E:").endsWith("C:INSERT 0 1 Z:I");
        }
        assertThat(store.texts("SELECT count(*) || ' in ' || count(DISTINCT xmin::text) FROM notes"))
                .containsExactly("20000 in 1");
    }

    @Test
    void sqlIsTakenUpToItsLimit() {
        router.capacityBytes = ROOM_BYTES;
        try (RawClient client = client()) {
            assertThat(client.ask("SELECT length('" + "x".repeat(ROOM_BYTES / 4) + "')"))
                    .contains("D:" + ROOM_BYTES / 4);

            client.send(out -> out.writeByte('Q').writeInt(1 << 29).writeZero(20_000));
            assertThat(client.read()).isEqualTo("E:54000 closed");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s", "BEGIN; %s; COMMIT"})
    void severalQueriesAtTheLimitTakeTurns(String form) {
        router.capacityBytes = 48 << 20;
        int length = (16 << 20) - 100;
        try (RawClient one = client();
                RawClient two = client();
                RawClient three = client();
                RawClient four = client()) {
            List<RawClient> all = List.of(one, two, three, four);
            all.forEach(each -> each.send(query(form.formatted("SELECT length('" + "x".repeat(length) + "')"))));

            assertThat(all)
                    .map(RawClient::read)
                    .allSatisfy(reply -> assertThat(reply).contains("D:" + length));
        }
    }

    @Test
    void aLargeCommitCountsUntilItHasLandedAndTheNextWaitsForItsRoom() throws InterruptedException {
        router.capacityBytes = ROOM_BYTES;
        router.parcelBytes = ROOM_BYTES / 5;
        store.turn("NEW");
        try (RawClient first = client();
                RawClient second = client()) {
            router.hold("land");
            first.send(query("INSERT INTO notes VALUES (1)"));
            CompletableFuture<Object> landing = router.awaitHeld("land");
            second.send(query("INSERT INTO notes VALUES (2)"));
            await(() -> !store.ids().isEmpty()
                    || store.texts(
                                            "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND backend_xid IS NOT NULL")
                                    .size()
                            == 2);
            assertSilent(second);
            long used = router.usedBytes.get();
            landing.complete(Optional.empty());

            assertThat(used).isGreaterThan(2L * router.parcelBytes);
            assertThat(List.of(first.read(), second.read())).containsOnly("C:INSERT 0 1 Z:I");
        }
    }

    @Test
    void aSessionThatHoardsStatementsEndsAlone() {
        router.capacityBytes = ROOM_BYTES;
        try (RawClient hoarder = client();
                RawClient other = client()) {
            String replies = "";
            for (int count = 0; count < 200 && !replies.endsWith("closed"); count++) {
                replies = hoarder.send(parse("s" + count, "SELECT '" + "x".repeat(10_000) + "'")
                                .andThen(SYNC))
                        .read();
            }

            assertThat(replies).isEqualTo("E:53200 closed");
            assertThat(other.ask("SELECT 1")).contains("D:1");
        }
    }

    @Test
    void aFullRouterTakesNoMoreSessions() {
        try (RawClient first = client()) {
            router.capacityBytes = 2 * router.usedBytes.get() - 1;

            assertThatThrownBy(this::client)
                    .isInstanceOfSatisfying(
                            WireException.class,
                            refusal -> assertThat(refusal.diagnostic().code()).isEqualTo("53300"));
            router.capacityBytes = ROOM_BYTES;
            assertThat(first.ask("SELECT 1")).contains("D:1");
        }
    }

    @Test
    void damagedMessagesEndOnlyTheirOwnSession() {
        Random random = new Random(1);
        List<Consumer<ByteBuf>> samples = List.of(
                query("BEGIN; SET a.b = 'c'; SELECT set_config('a.b', $$d$$, false); COMMIT"),
                parse("s", "SELECT set_config($1, $1, false)").andThen(bindAndRun("s", new byte[] {'a', '.', 'b'})),
                run("BEGIN").andThen(message('D', "P\0")).andThen(message('C', "Ss\0")),
                query("DEALLOCATE \"s\"; DO 'BEGIN END'").andThen(message('F', "\0\0\0\1\0\0\0\0\0\0")));
        try (RawClient bystander = client()) {
            bystander.ask("BEGIN; SELECT 1");
            for (int count = 0; count < 300; count++) {
                ByteBuf damaged = Unpooled.buffer();
                samples.get(random.nextInt(samples.size())).accept(damaged);
                for (int left = 1 + random.nextInt(3); left > 0; left--) {
                    damaged.setByte(
                            random.nextInt(damaged.writerIndex()), random.nextBoolean() ? 0 : random.nextInt(256));
                }
                String shown = ByteBufUtil.hexDump(damaged);
                try (RawClient client = client()) {
                    // Enough to fill any message that is waited for, and then no message at all.
                    client.send(out -> out.writeBytes(damaged).writeZero(70_000));
                    if (isWaitedForLong(damaged)) {
                        continue;
                    }
                    assertThat(client.readUntil('!'))
                            .as(shown)
                            .endsWith("closed")
                            .doesNotContain("E:XX000");
                }
            }
            assertThat(bystander.ask("COMMIT")).isEqualTo("C:COMMIT Z:I");
        }
    }

    /** Whether some message claims more bytes than are sent, which a server would wait for too. */
    private static boolean isWaitedForLong(ByteBuf messages) {
        ByteBuf all = Unpooled.buffer()
                .writeBytes(messages, 0, messages.writerIndex())
                .writeZero(70_000);
        int at = 0;
        while (at + 5 <= all.writerIndex() && all.getInt(at + 1) >= 4 && all.getInt(at + 1) < 1 << 30) {
            at += 1 + all.getInt(at + 1);
        }
        return at + 5 > all.writerIndex();
    }

    @Test
    void aRouterThatStopsLetsTransactionsFinish() throws Exception {
        try (RawClient idle = client();
                RawClient busy = client()) {
            busy.ask("BEGIN; INSERT INTO notes VALUES (1)");
            port.stop();

            assertThat(idle.read()).isEqualTo("E:57P01 closed");
            assertThat(busy.ask("INSERT INTO notes VALUES (2)")).endsWith("Z:T");
            assertThat(busy.ask("COMMIT")).isEqualTo("C:COMMIT Z:I");
            assertThat(busy.read()).isEqualTo("E:57P01 closed");
        }
        assertThat(store.ids()).containsExactly("1", "2");
    }

    /**
     * The request must be over while its reply is still queued. Rows or an error stop the port reading its server, which may
     * not have answered the commit yet. Notifications are kept until the request ends.
     */
    @Test
    void andSendsAllOfAReplyThatIsReadSlowly() throws Exception {
        router.capacityBytes = 256 << 20;
        int payloadBytes = 7000;
        int notifications = LARGE_BYTES / payloadBytes;
        store.turn("OLD");
        try (RawClient slow = client();
                RawClient idle = client()) {
            slow.ask("LISTEN news");
            slow.setReading(false);
            router.hold("settle");
            slow.send(query("""
                    DO $$ BEGIN
                      INSERT INTO notes VALUES (1);
                      PERFORM pg_notify('news', rpad(n::text, %d)) FROM generate_series(1, %d) n;
                    END $$""".formatted(payloadBytes, notifications)));
            router.awaitHeld("settle").complete(true);
            port.stop();
            idle.read();
            slow.setReading(true);

            assertThat(slow.read()).isEqualTo("C:DO " + "A ".repeat(notifications) + "Z:I");
            assertThat(slow.read()).isEqualTo("E:57P01 closed");
        }
    }

    @Test
    void aTransactionThatOutlastsTheRoutersPatienceIsCut() throws Exception {
        try (RawClient busy = client()) {
            busy.ask("BEGIN; INSERT INTO notes VALUES (1)");
            port.close(Duration.ZERO);

            assertThat(busy.read()).isEqualTo("E:57P01 closed");
        }
        assertThat(store.ids()).isEmpty();
    }
}
