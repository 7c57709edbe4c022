package dev.switchback.protocol.operator;

import dev.switchback.protocol.Blocker;
import java.util.List;

/** The controllers as one of them sees them, by {@code GET} on {@link #PATH}. It needs no leader. */
public record Members(List<Member> controllers, List<Blocker> troubles) {
    public static final String PATH = "/v1/controllers";
    /** Answers {@code GET} with the whole state, read through the log. */
    public static final String BACKUP = PATH + "/backup";

    /** One controller, with the address of its Raft port. */
    public record Member(String name, String address, Role role) {}

    /** A controller is {@code WAITING} until it has a group to run in, and {@code REJOINING} until it is a voter with a leader. */
    public enum Role {
        LEADER,
        FOLLOWER,
        REJOINING,
        WAITING,
        SILENT
    }

    /** Gives a member's vote to the controller of that name at another address. The reply is a {@link CommandReply}. */
    public record Replace(String actor, boolean dryRun, String name, String address) {
        public static final String PATH = Members.PATH + "/replace";
    }

    /** Lets a majority go on from their disks without hearing from the rest. The reply is a {@link CommandReply}. */
    public record Recover(String actor, boolean dryRun) {
        public static final String PATH = Members.PATH + "/recover";
    }
}
