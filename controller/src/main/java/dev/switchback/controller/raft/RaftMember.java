package dev.switchback.controller.raft;

import dev.switchback.node.NodeTls;
import dev.switchback.protocol.ProblemException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.NetUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A Ratis server: one id in one group, from an empty log. */
public final class RaftMember implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RaftMember.class);
    private static final Duration COMMIT_WAIT = Duration.ofSeconds(3);

    private final RaftServer server;
    private final RaftGroupId group;
    private final RaftServer.Division division;
    private final DivisionInfo info;
    private final LogApplier applier;
    private final StallWatch watch;
    private final DiskWatch disk;
    private final ClientId client = ClientId.randomId();
    private final AtomicLong calls = new AtomicLong();
    private volatile boolean closing;

    private RaftMember(RaftServer server, RaftGroupId group, LogApplier applier) throws IOException {
        this.server = server;
        this.group = group;
        this.division = server.getDivision(group);
        this.info = division.getInfo();
        this.applier = applier;
        this.watch = new StallWatch(division);
        RaftLog log = division.getRaftLog();
        this.disk = new DiskWatch(() -> log.getNextIndex() - 1, log::getFlushIndex, System::nanoTime);
    }

    /** One that is no founder starts with no peers. It neither votes nor stands until a leader has admitted it. */
    static RaftMember start(
            String id,
            String address,
            Generation generation,
            Path dir,
            Replica replica,
            int entriesPerSnapshot,
            boolean patient,
            @Nullable NodeTls tls)
            throws IOException {
        List<RaftPeer> peers = generation.founders().containsKey(id)
                ? generation.founders().entrySet().stream()
                        .map(founder -> peer(founder.getKey(), founder.getValue()))
                        .toList()
                : List.of();
        RaftGroupId group = RaftGroupId.valueOf(generation.group());
        Parameters parameters = new Parameters();
        GrpcConfigKeys.Server.setServicesCustomizer(
                parameters, (grpc, _) -> grpc.intercept(new MemberCheck(id, group, tls)));
        if (tls != null) {
            GrpcConfigKeys.TLS.setConf(
                    parameters, new GrpcTlsConfig(tls.keyManager(), tls.trustManager(), /* mTlsEnabled= */ true));
        }
        LogApplier applier = new LogApplier(replica);
        RaftServer server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(id))
                .setGroup(RaftGroup.valueOf(group, peers))
                .setProperties(RaftSettings.of(NetUtils.createSocketAddr(address), dir, entriesPerSnapshot, patient))
                .setParameters(parameters)
                .setOption(RaftStorage.StartupOption.FORMAT)
                .setStateMachine(applier)
                .build();
        try {
            server.start();
            return new RaftMember(server, group, applier);
        } catch (IOException | RuntimeException failure) {
            server.close();
            throw failure;
        }
    }

    private static RaftPeer peer(String id, String address) {
        return RaftPeer.newBuilder().setId(id).setAddress(address).build();
    }

    /** Whether it believes that it leads. Only a commit proves it. */
    public boolean leads() {
        return info.isAlive() && info.isLeaderReady();
    }

    @Nullable
    String leaderId() {
        RaftPeerId leader = info.isAlive() ? info.getLeaderId() : null;
        return leader == null ? null : leader.toString();
    }

    /** The voters' ids by its own log: one set, two during a change, and none before it has heard of any. */
    List<Set<String>> voters() {
        RaftConfiguration voters = division.getRaftConf();
        return Stream.of(voters.getCurrentPeers(), voters.getPreviousPeers())
                .filter(peers -> !peers.isEmpty())
                .map(peers ->
                        peers.stream().map(peer -> peer.getId().toString()).collect(Collectors.toSet()))
                .toList();
    }

    /** Whether it is a voter, and no change of voters is under way. */
    boolean admitted() {
        List<Set<String>> voters = voters();
        return voters.size() == 1 && voters.getFirst().contains(server.getId().toString());
    }

    /** The voters' addresses by name, if it is one of them. */
    Optional<Map<String, String>> members() {
        return Optional.of(division.getRaftConf().getCurrentPeers())
                .filter(peers -> peers.stream().anyMatch(peer -> peer.getId().equals(server.getId())))
                .map(peers -> peers.stream().collect(Collectors.toMap(RaftMember::nameOf, RaftPeer::getAddress)));
    }

    private static String nameOf(RaftPeer peer) {
        return RaftIds.nameOf(peer.getId().toString());
    }

    /** Runs the action if Raft stops without having been closed. */
    void whenStopped(Consumer<LogApplier.Stop> action) {
        var _ = applier.stopped().thenAccept(stop -> {
            if (!closing) {
                action.accept(stop);
            }
        });
    }

    /** Sends this id the log, and then gives it the vote of its name. */
    public void admit(String id, String address) {
        // Ratis learns how far a joiner is only from a new entry, and an earlier try may have sent it all there were.
        append(new Stored.Entry(0, List.of()));
        Collection<RaftPeer> current = division.getRaftConf().getCurrentPeers();
        changeVoters(
                current,
                Stream.concat(
                                current.stream().filter(peer -> !nameOf(peer).equals(RaftIds.nameOf(id))),
                                Stream.of(peer(id, address)))
                        .toList());
    }

    /** Takes away this id's vote, if there are still that many voters. */
    public void dismiss(String id, int voters) {
        Collection<RaftPeer> current = division.getRaftConf().getCurrentPeers();
        if (current.size() == voters) {
            changeVoters(
                    current,
                    current.stream()
                            .filter(peer -> !peer.getId().toString().equals(id))
                            .toList());
        }
    }

    private void changeVoters(Collection<RaftPeer> current, List<RaftPeer> next) {
        SetConfigurationRequest.Arguments change = SetConfigurationRequest.Arguments.newBuilder()
                .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                .setServersInCurrentConf(List.copyOf(current))
                .setServersInNewConf(next)
                .build();
        await(() -> server.setConfigurationAsync(
                new SetConfigurationRequest(client, server.getId(), group, calls.incrementAndGet(), change)));
    }

    /** Returns once the entry has taken effect. Fails with 503 if it never will, and with 504 if it still may. */
    public void commit(Stored.Entry entry) {
        if (!append(entry).getMessage().getContent().equals(LogApplier.APPLIED.getContent())) {
            throw new ProblemException(
                    503, "overtaken", "the state changed while the request was being decided; try again");
        }
    }

    private RaftClientReply append(Stored.Entry entry) {
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(client)
                .setServerId(server.getId())
                .setGroupId(group)
                .setCallId(calls.incrementAndGet())
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(Message.valueOf(ByteString.copyFrom(Stored.write(entry))))
                .build();
        return await(() -> server.submitClientRequestAsync(request));
    }

    boolean diskHangs() {
        return disk.hangs();
    }

    void stepDownIfStalled() {
        boolean hangs = (disk.hasHeldUp(COMMIT_WAIT) || diskHangs()) && info.isLeader();
        if (hangs || watch.isStalled()) {
            stepDown(hangs ? "cannot write its log in time" : "lacks a sender, or cannot end a change of voters");
        } else if (watch.hasLostItsMajority()) {
            stepDown("hears from no majority");
        }
    }

    void stepDown(String reason) {
        LOG.warn("{} {}, so it steps down", server.getId(), reason);
        await(() -> server.transferLeadershipAsync(new TransferLeadershipRequest(
                client, server.getId(), group, calls.incrementAndGet(), null, COMMIT_WAIT.toMillis())));
    }

    /** None unless it leads. */
    Set<String> silentFollowers() {
        return info.getRoleInfoProto().getLeaderInfo().getFollowerInfoList().stream()
                .filter(follower -> follower.getLastRpcElapsedTimeMs() > COMMIT_WAIT.toMillis())
                .map(follower -> follower.getId().getId().toStringUtf8())
                .collect(Collectors.toSet());
    }

    private static RaftClientReply await(Callable<CompletableFuture<RaftClientReply>> submit) {
        RaftClientReply reply;
        try {
            reply = submit.call().get(COMMIT_WAIT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
            throw unconfirmed(stopping);
        } catch (Exception failure) {
            throw unconfirmed(failure);
        }
        if (!reply.isSuccess()) {
            // A leader that steps down fails its pending entries, and the next leader may still commit them.
            throw unconfirmed(reply.getException());
        }
        return reply;
    }

    private static ProblemException unconfirmed(Exception cause) {
        return new ProblemException(
                504,
                "outcome_unknown",
                "a majority of the controllers did not confirm the request ("
                        + cause.getClass().getSimpleName() + ")");
    }

    @Override
    public void close() throws IOException {
        closing = true;
        server.close();
    }
}
