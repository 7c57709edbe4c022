package dev.switchback.controller.api;

import dev.switchback.controller.decide.Quorum;
import dev.switchback.controller.raft.Census;
import dev.switchback.controller.raft.Founding;
import dev.switchback.controller.raft.Membership;
import dev.switchback.controller.raft.Peers;
import dev.switchback.controller.raft.Presence;
import dev.switchback.controller.raft.Seat;
import dev.switchback.controller.raft.Stored;
import dev.switchback.core.decision.Input;
import dev.switchback.core.migration.Recovery;
import dev.switchback.node.NodeServer;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.access.Role;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.Members;
import io.vertx.ext.web.Router;
import java.nio.charset.StandardCharsets;
import java.util.stream.Collectors;
import tools.jackson.databind.util.RawValue;

/** What an operator can ask about the controllers themselves. */
public record MemberCommands(NodeServer server, Seat seat, Peers peers, Membership membership, Quorum quorum) {

    public void mount(Router router) {
        router.get(Members.PATH)
                .handler(server.blocking(_ -> new Members(membership.fresh().members(), membership.troubles())));
        router.get(Members.BACKUP).handler(server.blocking(context -> {
            Access.require(context, Role.OPERATOR);
            return new RawValue(new String(Stored.write(quorum.read(null)), StandardCharsets.UTF_8));
        }));
        router.post(Members.Replace.PATH)
                .handler(server.blocking(context -> replace(RequestBodies.read(context, Members.Replace.class))));
        router.post(Members.Recover.PATH).handler(server.blocking(context -> {
            Access.requireOwner(context);
            return recover(RequestBodies.read(context, Members.Recover.class));
        }));
    }

    private CommandReply replace(Members.Replace request) {
        String name = request.name();
        quorum.read(null);
        if (!seat.leads()) {
            throw new ProblemException(503, "not_leader", "--controllers must include the leader, " + quorum.leader());
        }
        Census census = membership.fresh();
        String known = census.self().members().get(name);
        if (known == null) {
            throw new ProblemException(404, "no_such_controller", "there is no controller named " + name);
        }
        if (known.equals(request.address())) {
            return new CommandReply(false, name + " is already a member at " + known, Epoch.NONE);
        }
        if (census.at(name, known).isPresent()) {
            throw ProblemException.refused("member_running", name + " still answers at " + known, "stop it first");
        }
        Presence successor = census.at(name, request.address())
                .orElseThrow(() -> ProblemException.refused(
                        "successor_silent",
                        "no controller named " + name + " has called in from " + request.address(),
                        "start it there, with that address in its --peers"));
        String change = "from " + known + " to " + request.address();
        if (!request.dryRun()) {
            quorum.decide(new Input.Note(request.actor(), "replace_controller", name, change), null);
            seat.raft().admit(successor.id(), request.address());
        }
        return new CommandReply(
                true,
                name + " has moved " + change + "; put that in every node's --peers and --controllers",
                Epoch.NONE);
    }

    private CommandReply recover(Members.Recover request) {
        Census census = membership.fresh();
        Blocker doubt = census.leader().isPresent() || census.canElect()
                ? null
                : census.doubt().orElse(null);
        if (doubt == null) {
            return new CommandReply(false, "the controllers need no override", Epoch.NONE);
        }
        if (!census.heardMajority()) {
            throw ProblemException.refused(
                    "no_majority",
                    "fewer than a majority of the controllers answer, with the same --peers",
                    "start more of them, with empty folders if their disks are lost");
        }
        if (census.heard().stream().allMatch(one -> one.waits() && one.saved() == null)) {
            throw ProblemException.refused(
                    "nothing_saved",
                    "every controller that answers has an empty or damaged folder",
                    "start the others, or restore a backup");
        }
        String detail = "going on from the disks of "
                + census.heard().stream()
                        .filter(one -> !one.waits() || one.saved() != null)
                        .map(Presence::name)
                        .sorted()
                        .collect(Collectors.joining(", "))
                + ", which may lack confirmed commands (" + doubt.code() + ")";
        if (!request.dryRun()) {
            new Founding(seat, peers)
                    .despiteDoubt(
                            census, state -> Recovery.begin(state, request.actor(), "recover", detail, quorum.now()));
        }
        return new CommandReply(true, detail, Epoch.NONE);
    }
}
