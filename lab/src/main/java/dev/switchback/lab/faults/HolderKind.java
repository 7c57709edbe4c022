package dev.switchback.lab.faults;

import java.nio.charset.StandardCharsets;
import java.util.Locale;

/** Who keeps a transaction open in a move's new store while it lands in the old one, known by the words that land it. */
enum HolderKind {
    /** Of a routed write. It also lands the routers' transactions, which are then left with no verdict. */
    AGENT(Machines.AGENT, Machines.POSTGRES, ".land_sealed($"),
    /** Of SQL on the port. */
    ROUTER(Machines.ROUTER, Machines.AGENT, "\"asks\":\"land\"");

    private final String role;
    private final String serverRole;
    private final String words;

    HolderKind(String role, String serverRole, String words) {
        this.role = role;
        this.serverRole = serverRole;
        this.words = words;
    }

    boolean lands(byte[] request, int length, String caller, String server) {
        return role.equals(caller)
                && serverRole.equals(server)
                && new String(request, 0, length, StandardCharsets.ISO_8859_1).contains(words);
    }

    @Override
    public String toString() {
        return "between landing and commit, as the " + name().toLowerCase(Locale.ROOT);
    }
}
