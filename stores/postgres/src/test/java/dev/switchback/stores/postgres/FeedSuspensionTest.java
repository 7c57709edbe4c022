package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.Suspensions;
import dev.switchback.stores.api.Suspensions.Standing;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shard with two layouts of an index, of which the old one serves. */
class FeedSuspensionTest {
    private static final LayoutId OLD = new LayoutId(1);
    private static final LayoutId NEW = new LayoutId(2);
    private static final Epoch SUSPENDED = new Epoch(5);
    private static final Epoch LIFTED = new Epoch(6);

    private Rig rig;
    private Feed feed;
    private Suspensions old;

    @BeforeEach
    void attach() throws SQLException {
        rig = Rig.ofCase("serial-to-bigint");
        feed = Indexed.open(rig.adopt());
        Indexed.attach(feed, 2, "SELECT note FROM record", OLD, NEW);
        old = feed.suspensions(OLD);
        switchTo(OLD, 3);
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void theFenceOpensOnASuspendedLayoutOnlyAfterItsBarIsTakenAway() {
        assertThat(old.take(SUSPENDED, true)).isTrue();
        assertThat(feed.fence().open()).isFalse();
        old.unbar(SUSPENDED);
        assertThat(switchTo(OLD, 4).open()).isFalse();

        assertThat(old.take(LIFTED, false)).isTrue();
        assertThat(switchTo(OLD, 4).open()).isFalse();

        old.unbar(LIFTED);
        assertThat(switchTo(OLD, 4).open()).isTrue();
    }

    @Test
    void theOtherLayoutGoesOnServingAndCanBeSwitchedTo() {
        long turn = feed.fence().turn();
        feed.suspensions(NEW).take(SUSPENDED, true);
        assertThat(feed.fence())
                .isEqualTo(new Feed.Fence(new Epoch(3), new Epoch(3), turn + 1, true, OLD, List.of(NEW)));

        feed.suspensions(NEW).take(LIFTED, false);
        feed.suspensions(NEW).unbar(LIFTED);
        old.take(new Epoch(7), true);
        assertThat(switchTo(NEW, 8).open()).isTrue();
    }

    @Test
    void aSwitchThatASuspensionOvertookCannotOpen() {
        long turn = feed.close(feed.fence(), new Epoch(4)).orElseThrow();
        feed.suspensions(NEW).take(SUSPENDED, true);
        feed.suspensions(NEW).take(LIFTED, false);
        feed.suspensions(NEW).unbar(LIFTED);

        feed.open(turn, new Route(new Epoch(4), NEW));
        assertThat(feed.fence().open()).isFalse();
    }

    @Test
    void lateStepsDoNothing() {
        old.take(LIFTED, false);
        old.unbar(LIFTED);
        assertThat(old.take(SUSPENDED, true)).isFalse();
        assertThat(old.standing()).contains(new Standing(LIFTED, false, false, 0));

        old.take(new Epoch(7), true);
        old.take(new Epoch(8), false);
        old.unbar(LIFTED);
        assertThat(old.standing()).contains(new Standing(new Epoch(8), false, true, 0));
    }

    @Test
    void noStepWaitsForAnOpenWriter() throws SQLException {
        try (Connection writer = rig.database.connectApplication()) {
            Database.execute(
                    writer, "BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE orders SET note = 'a' WHERE id = 1");
            old.take(SUSPENDED, true);
            old.take(LIFTED, false);
            old.unbar(LIFTED);
            Database.execute(writer, "UPDATE orders SET note = 'b' WHERE id = 2; COMMIT");
        }
        assertThat(feed.take(OLD, 10)).hasSize(2);
    }

    @Test
    void onlyASuspendedLayoutsOutboxOverflowsAndThatIsRememberedUntilItIsMadeUpFor() throws SQLException {
        rig.database.write("UPDATE orders SET note = 'missed' WHERE id IN (1, 2, 4)");
        assertThat(old.overflow(2)).isFalse();
        old.take(SUSPENDED, true);
        assertThat(old.overflow(3)).isFalse();

        assertThat(old.overflow(2)).isTrue();
        assertThat(feed.take(OLD, 10)).isEmpty();
        assertThat(feed.take(NEW, 10)).hasSize(3);

        rig.database.write("UPDATE orders SET note = 'again' WHERE id IN (1, 2, 4)");
        assertThat(old.overflow(2)).isTrue();
        old.madeUpFor(1);
        assertThat(old.standing().orElseThrow().overflows()).isEqualTo(2);
        old.madeUpFor(2);
        assertThat(old.standing().orElseThrow().overflows()).isZero();
    }

    @Test
    void aLayoutThatTheShardDoesNotFeedTakesNoStep() {
        assertThat(feed.suspensions(new LayoutId(4)).take(SUSPENDED, true)).isFalse();
    }

    private Feed.Fence switchTo(LayoutId layout, long epoch) {
        feed.open(feed.close(feed.fence(), new Epoch(epoch)).orElseThrow(), new Route(new Epoch(epoch), layout));
        return feed.fence();
    }
}
