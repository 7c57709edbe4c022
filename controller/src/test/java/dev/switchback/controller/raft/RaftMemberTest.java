package dev.switchback.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.controller.Trio;
import dev.switchback.core.state.Event;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.StoreSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.client.RaftClient;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.retry.RetryPolicies;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftMemberTest {
    private final Replica replica = new Replica();
    private final int port = Trio.freePort();
    private final UUID group = UUID.randomUUID();
    private final String id = RaftIds.fresh("alone");
    private RaftMember raft;

    @BeforeEach
    void startAlone(@TempDir Path dir) throws IOException {
        String address = "127.0.0.1:" + port;
        raft = RaftMember.start(
                id, address, new Generation(1, group, Map.of(id, address)), dir, replica, 1000, false, null);
        Trio.eventually(raft::leads, leads -> leads);
    }

    @AfterEach
    void stop() throws IOException {
        raft.close();
    }

    @Test
    void anEntryDecidedOnAnEarlierStateHasNoEffect() {
        raft.commit(defining("first"));

        assertThatThrownBy(() -> raft.commit(defining("second")))
                .isInstanceOfSatisfying(
                        ProblemException.class,
                        failure -> assertThat(failure.problem().status()).isEqualTo(503));
        assertThat(replica.state().stores()).containsOnlyKeys("first");
    }

    @Test
    void aRaftClientCanNeitherLearnTheGroupNorWriteToIt() throws IOException {
        RaftPeer peer =
                RaftPeer.newBuilder().setId(id).setAddress("127.0.0.1:" + port).build();
        try (RaftClient stranger = RaftClient.newBuilder()
                .setProperties(new RaftProperties())
                .setRetryPolicy(RetryPolicies.noRetry())
                .setRaftGroup(RaftGroup.valueOf(RaftGroupId.valueOf(group), peer))
                .build()) {
            assertThatThrownBy(
                            () -> stranger.getGroupManagementApi(peer.getId()).list())
                    .hasStackTraceContaining("for the controllers alone");
            assertThatThrownBy(() ->
                            stranger.io().send(Message.valueOf(ByteString.copyFrom(Stored.write(defining("theirs"))))))
                    .isInstanceOf(IOException.class);
        }
        assertThat(replica.state().stores()).isEmpty();
    }

    @Test
    void aRequestOfAnotherGroupIsNotToldWhichThisOneIs() {
        ManagedChannel channel =
                NettyChannelBuilder.forAddress("127.0.0.1", port).usePlaintext().build();
        RequestVoteRequestProto vote = RequestVoteRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setReplyId(ByteString.copyFromUtf8(id))
                        .setRaftGroupId(RaftGroupIdProto.newBuilder()
                                .setId(RaftGroupId.randomId().toByteString())))
                .build();
        try {
            assertThatThrownBy(() -> RaftServerProtocolServiceGrpc.newBlockingStub(channel)
                            .requestVote(vote))
                    .hasMessage("UNAVAILABLE: this address is now another member's");
        } finally {
            channel.shutdownNow();
        }
    }

    @Test
    void anEntryThatCannotBeAppliedStopsTheMember() throws InterruptedException {
        CountDownLatch stopped = new CountDownLatch(1);
        raft.whenStopped(stop -> {
            if (stop == LogApplier.Stop.FAILED) {
                stopped.countDown();
            }
        });

        assertThatThrownBy(() -> raft.commit(new Stored.Entry(0, List.of(new Event.Released("unknown")))))
                .isInstanceOf(ProblemException.class);

        assertThat(stopped.await(Trio.PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();
        Trio.eventually(raft::leads, leads -> !leads);
    }

    @Test
    void anEmptySuccessorAtAVotersAddressDoesNotCountAsThatVoter(@TempDir Path dir) throws IOException {
        Map<String, String> voters =
                Map.of("a_1", "127.0.0.1:" + Trio.freePort(), "b_1", "127.0.0.1:" + Trio.freePort());
        Generation pair = new Generation(1, UUID.randomUUID(), voters);
        try (RaftMember a = RaftMember.start(
                        "a_1", voters.get("a_1"), pair, dir.resolve("a"), new Replica(), 1000, false, null);
                RaftMember b = RaftMember.start(
                        "b_1", voters.get("b_1"), pair, dir.resolve("b"), new Replica(), 1000, false, null)) {
            Trio.eventually(() -> a.leads() || b.leads(), led -> led);
            RaftMember leader = a.leads() ? a : b;
            String address = voters.get(leader == a ? "b_1" : "a_1");
            (leader == a ? b : a).close();

            try (RaftMember successor =
                    RaftMember.start("c_1", address, pair, dir.resolve("c"), new Replica(), 1000, false, null)) {
                assertThatThrownBy(() -> leader.commit(defining("lonely"))).isInstanceOf(ProblemException.class);
                assertThat(successor.leaderId()).isNull();
            }
        }
    }

    @Test
    void aLeaderWithNoMajorityStepsDownThoughRequestsKeepComing(@TempDir Path dir) throws IOException {
        Map<String, String> voters =
                Map.of("a_1", "127.0.0.1:" + Trio.freePort(), "b_1", "127.0.0.1:" + Trio.freePort());
        Generation pair = new Generation(1, UUID.randomUUID(), voters);
        try (RaftMember a = RaftMember.start(
                        "a_1", voters.get("a_1"), pair, dir.resolve("a"), new Replica(), 1000, true, null);
                RaftMember b = RaftMember.start(
                        "b_1", voters.get("b_1"), pair, dir.resolve("b"), new Replica(), 1000, true, null)) {
            Trio.eventually(() -> a.leads() || b.leads(), led -> led);
            RaftMember leader = a.leads() ? a : b;
            (leader == a ? b : a).close();

            Trio.eventually(
                    () -> {
                        assertThatThrownBy(() -> leader.commit(defining("lonely")))
                                .isInstanceOf(ProblemException.class);
                        leader.stepDownIfStalled();
                        return leader.leads();
                    },
                    leads -> !leads);
        }
    }

    private static Stored.Entry defining(String store) {
        return new Stored.Entry(
                0,
                List.of(
                        new Event.Began(Instant.EPOCH),
                        new Event.StoreDefined(new StoreSpec(store, List.of("postgresql://a/db")))));
    }
}
