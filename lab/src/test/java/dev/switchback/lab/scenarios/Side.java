package dev.switchback.lab.scenarios;

/** One of a move's two stores. */
enum Side {
    OLD("main", "rollback"),
    NEW("other", "cutover");

    final String store;

    /** The server of the first link, which has the even ids. */
    final String server;

    /** The verb that makes this side the authority. */
    final String handoff;

    Side(String store, String handoff) {
        this.store = store;
        this.handoff = handoff;
        server = store + "-0";
    }

    Side opposite() {
        return this == OLD ? NEW : OLD;
    }
}
