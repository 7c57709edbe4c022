package dev.switchback.stores.postgres;

import static dev.switchback.stores.postgres.Indexed.LAYOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.Checkpoints;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.Watch;
import dev.switchback.stores.postgres.jdbc.ChangePoller;
import dev.switchback.stores.postgres.shard.PostgresShard;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** What wakes the looks at an index, and what leaves them at rest. */
class FeedWatchTest {
    private Rig rig;
    private ChangePoller pulse;
    private Feed feed;
    private Watch watch;

    /** On a server of its own, since other tests' roles and settings concern every database. */
    @Test
    void writesAndCheckpointsAreNoChangeButWhatALookReportsIs() throws Throwable {
        OwnServers.run(() -> {
            try (Rig opened = Rig.ofCase("serial-to-bigint").adopt()) {
                rig = opened;
                String shout =
                        "CREATE OR REPLACE FUNCTION shout(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT %s($1)'";
                rig.database.alter(shout.formatted("upper"));
                pulse = new ChangePoller(rig.datasetShard().server());
                feed = Indexed.open(rig, pulse);
                Indexed.attach(feed, 1, "SELECT shout(note), 10 / (id - 3) AS share FROM record", LAYOUT);
                watch = feed.watch();
                Checkpoints checkpoints = feed.checkpoints(LAYOUT);

                assertThat(stirs(() -> {
                            rig.patch("1", "{\"note\": \"routed\"}");
                            rig.database.write("DELETE FROM orders WHERE id = 2");
                            feed.clear(LAYOUT, feed.take(LAYOUT, 10));
                            checkpoints.keep(checkpoints.place().orElseThrow(), 0);
                        }))
                        .isFalse();

                assertThat(stirs(() -> feed.noteMisfits(
                                LAYOUT,
                                feed.documents(LAYOUT, List.of(List.of("3"))).entries())))
                        .isTrue();
                assertThat(stirs(() -> feed.close(feed.fence(), new Epoch(2)))).isTrue();
                assertThat(stirs(() -> feed.suspensions(LAYOUT).take(new Epoch(3), true)))
                        .isTrue();
                String rewrite = "ALTER TABLE orders ALTER note TYPE text USING note || '!'";
                for (String change : List.of(
                        shout.formatted("lower"),
                        rewrite,
                        "ALTER TABLE " + rig.datasetShard().names().state() + ".versions DISABLE TRIGGER updated_1")) {
                    assertThat(stirs(() -> rig.database.alter(change)))
                            .as(change)
                            .isTrue();
                    if (change.equals(rewrite)) {
                        rig.readmit();
                    }
                }
            }
        });
    }

    private boolean stirs(Executable change) throws Throwable {
        for (int looks = 0; !lookAndCover() || isStirred(); looks++) {
            assertThat(looks).as("looks before it comes to rest").isLessThan(20);
        }
        change.execute();
        return isStirred();
    }

    private boolean lookAndCover() {
        if (new PostgresShard(rig.datasetShard())
                .look(rig.orders())
                .orElseThrow()
                .outdated()) {
            rig.follow();
        }
        feed.look();
        return watch.cover(() -> {});
    }

    private boolean isStirred() {
        pulse.beat(Runnable::run);
        return watch.takeChange();
    }
}
