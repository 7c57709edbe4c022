package dev.switchback.router.sql.transaction;

import dev.switchback.pgwire.Backend;
import dev.switchback.router.sql.wire.Answer;
import dev.switchback.router.sql.wire.Replies;
import dev.switchback.router.sql.wire.Upstream;
import java.util.List;

/** Finds the modes that AND CHAIN passes on. Only the server knows them, since any statement or function may have set one. */
final class Chain {
    interface Found {
        void accept(boolean hadFailed, Block next);
    }

    private Chain() {}

    /** If the request has failed by then, the session just goes on, as a server skips the statement. */
    static void askModes(Upstream server, Replies replies, Transactions.Host host, Found then) {
        server.whenQuiet(() -> {
            if (replies.hasFailed()) {
                host.resume();
                return;
            }
            boolean hadFailed = server.status() == Backend.FAILED;
            if (hadFailed) {
                // A failed block answers no question, so its empty successor is asked, and is then rolled back too.
                server.run("ROLLBACK AND CHAIN").onFailure(host::close);
            }
            Answer level = server.run("SHOW transaction_isolation").onFailure(host::report);
            Answer readOnly = server.run("SHOW transaction_read_only").onFailure(host::report);
            Answer deferrable = server.run("SHOW transaction_deferrable").onFailure(host::report);
            server.whenQuiet(() -> {
                if (deferrable.succeeded()) {
                    then.accept(
                            hadFailed,
                            Block.chainedWith(List.of(
                                    "isolation level " + level.text(),
                                    readOnly.text().equals("on") ? "read only" : "read write",
                                    deferrable.text().equals("on") ? "deferrable" : "not deferrable")));
                } else {
                    host.resume();
                }
            });
        });
    }
}
