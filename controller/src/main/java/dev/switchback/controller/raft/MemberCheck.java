package dev.switchback.controller.raft;

import dev.switchback.node.NodeTls;
import java.security.MessageDigest;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.jspecify.annotations.Nullable;

/**
 * Lets through only what a member of this group sends to this member. Ratis itself looks at neither.
 *
 * <p>The group's id is random, and controllers tell it only to a caller with the cluster's token, so it stands in for that
 * token, for which Ratis's client has no place. Ratis's services for clients and administrators would list it.
 *
 * <p>A controller that restarted at the same address would acknowledge a deposed leader's entries in the name of its former self.
 */
final class MemberCheck implements ServerInterceptor {
    private final String id;
    private final byte[] group;

    private final @Nullable NodeTls tls;

    MemberCheck(String id, RaftGroupId group, @Nullable NodeTls tls) {
        this.tls = tls;
        this.id = id;
        this.group = group.toByteString().toByteArray();
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        if (!isKnown(call)) {
            call.close(Status.UNAUTHENTICATED.withDescription("the certificate has been revoked"), new Metadata());
            return new ServerCall.Listener<>() {};
        }
        if (!RaftServerProtocolServiceGrpc.SERVICE_NAME.equals(
                call.getMethodDescriptor().getServiceName())) {
            call.close(
                    Status.PERMISSION_DENIED.withDescription("this port is for the controllers alone"), new Metadata());
            return new ServerCall.Listener<>() {};
        }
        return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
            private boolean refused;

            @Override
            public void onMessage(Q message) {
                if (refused) {
                    return;
                }
                if (isKnown(call) && isForUs(envelopeOf(message))) {
                    super.onMessage(message);
                } else {
                    refused = true;
                    call.close(
                            Status.UNAVAILABLE.withDescription("this address is now another member's"), new Metadata());
                }
            }

            @Override
            public void onHalfClose() {
                if (!refused) {
                    super.onHalfClose();
                }
            }
        };
    }

    private boolean isKnown(ServerCall<?, ?> call) {
        return tls == null || tls.knows(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
    }

    private boolean isForUs(@Nullable RaftRpcRequestProto envelope) {
        return envelope != null
                && MessageDigest.isEqual(
                        group, envelope.getRaftGroupId().getId().toByteArray())
                && envelope.getReplyId().toStringUtf8().equals(id);
    }

    private static @Nullable RaftRpcRequestProto envelopeOf(Object message) {
        return switch (message) {
            case AppendEntriesRequestProto append -> append.getServerRequest();
            case RequestVoteRequestProto vote -> vote.getServerRequest();
            case InstallSnapshotRequestProto snapshot -> snapshot.getServerRequest();
            case StartLeaderElectionRequestProto election -> election.getServerRequest();
            default -> null;
        };
    }
}
