package dev.switchback.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.CommandRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReaddressTest extends CliFixture {
    private static final String READDRESS = "readdress main-0 postgresql://switchback@standby/shop";
    private static final CommandReply DONE = new CommandReply(true, "moved", Epoch.NONE);

    @Test
    void itWaitsForTheAgentsToFindTheOldServerGone() {
        controller.on(CommandRequest.PATH, refusal("old_server_answers"), refusal("old_server_answers"), DONE);
        assertThat(run(READDRESS).exitCode()).isZero();
    }

    @Test
    void aServerThatGoesOnAnsweringIsNotLeftBehind() {
        patience = NO_PATIENCE;
        controller.on(CommandRequest.PATH, refusal("old_server_answers"));
        assertThat(run(READDRESS).exitCode()).isEqualTo(3);
    }

    @Test
    void anyOtherRefusalIsFinal() {
        controller.on(CommandRequest.PATH, refusal("shard_shared"), DONE);
        assertThat(run(READDRESS).exitCode()).isEqualTo(3);
    }

    private static Problem refusal(String code) {
        return Problem.refused(List.of(Blocker.of(code, "not yet", "try again")));
    }
}
