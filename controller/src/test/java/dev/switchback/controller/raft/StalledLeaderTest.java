package dev.switchback.controller.raft;

import static dev.switchback.controller.Trio.answered;
import static dev.switchback.controller.Trio.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.controller.Trio;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.History;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ways in which a Ratis leader never finishes a rejoin, made at Ratis's own hold points. */
class StalledLeaderTest {
    private static final String SENDING = GrpcServicesImpl.GRPC_SEND_SERVER_REQUEST;
    private static final String RECEIVING = "RaftServerImpl.appendEntries";
    private static final String VOTING = "RaftServerImpl.requestVote";
    private static final String REPLYING = "RaftServerImpl.appendEntries.logComplete";

    @TempDir
    private Path dir;

    @AfterEach
    void leaveRatisAlone() {
        CodeInjectionForTesting.remove(SENDING);
        CodeInjectionForTesting.remove(RECEIVING);
        CodeInjectionForTesting.remove(VOTING);
        CodeInjectionForTesting.remove(REPLYING);
    }

    @Test
    void aJoinerCatchesUpAfterTheThreadThatSendsToItHasFailed() {
        try (Trio trio = new Trio(dir)) {
            trio.stop(2);
            AtomicBoolean failed = failAJoinersSender();

            trio.start(2);

            trio.awaitReady(2);
            assertThat(failed).isTrue();
        }
    }

    @Test
    void aVoterGetsALeaderAgainThoughTheThreadThatSendsToItWaitsForGood() {
        try (Trio trio = new Trio(dir)) {
            AtomicBoolean struck = new AtomicBoolean();
            AtomicBoolean replaced = new AtomicBoolean();
            CodeInjectionForTesting.put(SENDING, (leader, _, args) -> {
                if (args[0] instanceof AppendEntriesRequestProto
                        && isOurs(leader)
                        && struck.compareAndSet(false, true)) {
                    while (!Thread.currentThread().isInterrupted()) {
                        LockSupport.park();
                    }
                    replaced.set(true);
                }
                return true;
            });

            eventually(replaced::get, done -> done);

            IntStream.range(0, 3).forEach(trio::awaitReady);
        }
    }

    @Test
    void aJoinerThatWasTooSlowToAcknowledgeTheWholeLogIsAdmittedLater() throws IOException {
        Map<String, String> voters = Map.of("a_1", address(), "b_1", address(), "c_1", address());
        Generation three = new Generation(1, UUID.randomUUID(), voters);
        try (RaftMember a = start("a_1", three);
                RaftMember b = start("b_1", three);
                RaftMember joiner = start("c_2", three)) {
            eventually(() -> a.leads() || b.leads(), led -> led);
            Runnable admit = () -> (a.leads() ? a : b).admit("c_2", voters.get("c_1"));
            CompletableFuture<Void> tooLate = new CompletableFuture<>();
            CodeInjectionForTesting.put(REPLYING, (local, _, _) -> {
                if (local.toString().equals("c_2")) {
                    tooLate.join();
                }
                return true;
            });
            try {
                assertThatThrownBy(admit::run).isInstanceOf(ProblemException.class);
            } finally {
                tooLate.complete(null);
            }

            answered(() -> {
                admit.run();
                return true;
            });

            eventually(joiner::admitted, admitted -> admitted);
        }
    }

    @Test
    void aMemberWhoseLogTakesNoEntryAnyMoreJoinsAnew() {
        AtomicReference<Object> wedged = new AtomicReference<>();
        CodeInjectionForTesting.put(RECEIVING, (follower, _, _) -> {
            if (isOurs(follower) && follower.equals(wedged.updateAndGet(first -> first == null ? follower : first))) {
                throw new IllegalStateException("an earlier append has failed");
            }
            return true;
        });
        CodeInjectionForTesting.put(SENDING, (sender, _, _) -> {
            if (sender.equals(wedged.get())) {
                throw new IllegalStateException("it does not lead either");
            }
            return true;
        });
        try (Trio trio = new Trio(dir)) {
            assertThat(isOurs(wedged.get())).as("its first run is kept").isFalse();
            trio.stop(trio.leader());
            trio.define("main");
        }
    }

    @Test
    void votesThatTakeASecondStillElectALeader() {
        CodeInjectionForTesting.put(VOTING, (voter, _, _) -> {
            if (isOurs(voter)) {
                new CompletableFuture<Boolean>()
                        .completeOnTimeout(true, 1, TimeUnit.SECONDS)
                        .join();
            }
            return true;
        });
        try (Trio trio = Trio.stopped(dir)) {
            IntStream.range(0, 3).forEach(trio::start);
            eventually(() -> Census.generationOf(trio.seat(0).presence()), number -> number > 1);

            trio.define("main");
        }
    }

    @Test
    void twoFoundersGoOnWhenTheLeaderDiesBeforeOneHasAnEntry() {
        AtomicReference<String> slow = new AtomicReference<>();
        CodeInjectionForTesting.put(SENDING, (sender, _, args) -> {
            if (isOurs(sender) && args[0] instanceof AppendEntriesRequestProto request) {
                String follower = request.getServerRequest().getReplyId().toStringUtf8();
                slow.compareAndSet(null, follower);
                while (follower.equals(slow.get())) {
                    LockSupport.park();
                    if (Thread.currentThread().isInterrupted()) {
                        throw new IllegalStateException("the sender is stopped");
                    }
                }
            }
            return true;
        });
        try (Trio trio = Trio.stopped(dir)) {
            IntStream.range(0, 3).forEach(trio::start);
            trio.define("early");
            trio.stop(trio.leader());

            trio.define("late");

            assertThat(answered(() -> trio.any().get(History.PATH, History.class, Trio.PATIENCE))
                            .entries())
                    .extracting(History.Entry::subject)
                    .contains("early", "late");
        }
    }

    /** The hold point is the whole process's, so it spares other tests' controllers. */
    private boolean isOurs(Object raftId) {
        return Files.exists(dir.resolve(RaftIds.nameOf(raftId.toString()) + "/runs/" + raftId));
    }

    private AtomicBoolean failAJoinersSender() {
        AtomicBoolean failed = new AtomicBoolean();
        CodeInjectionForTesting.put(SENDING, (leader, _, args) -> {
            if (args[0] instanceof AppendEntriesRequestProto request
                    && request.getInitializing()
                    && isOurs(leader)
                    && failed.compareAndSet(false, true)) {
                throw new IllegalStateException("the sender fails");
            }
            return true;
        });
        return failed;
    }

    private RaftMember start(String id, Generation generation) throws IOException {
        String address = generation.founders().get(RaftIds.nameOf(id) + "_1");
        return RaftMember.start(id, address, generation, dir.resolve(id), new Replica(), 1000, false, null);
    }

    private static String address() {
        return "127.0.0.1:" + Trio.freePort();
    }
}
