package dev.switchback.router.sql.transaction;

import dev.switchback.pgwire.Backend;
import dev.switchback.router.sql.Entry;
import dev.switchback.router.sql.handoff.Carried;
import dev.switchback.router.sql.handoff.ServerSeat;
import dev.switchback.router.sql.wire.Answer;
import dev.switchback.router.sql.wire.Upstream;

/**
 * Begins a block on its server before the client hears that it has begun, since {@code now()} is that moment. It has no gate and no
 * snapshot until its first statement, so a pool may keep it open. If its store has to be entered again, it is begun again.
 */
final class EmptyBlock {
    private final ServerSeat seat;
    private final Carried carried;
    private final Transactions.Host host;
    private boolean isDue;
    private boolean hasSearched;

    EmptyBlock(ServerSeat seat, Carried carried, Transactions.Host host) {
        this.seat = seat;
        this.carried = carried;
        this.host = host;
    }

    /** The client has opened a block, of which no server knows. */
    void noteOpened() {
        isDue = true;
        hasSearched = false;
    }

    /**
     * Says whether the client's message must come again, once the server has answered. Nothing here fails the BEGIN, which drivers do not
     * expect: the block's first statement meets the same obstacle.
     */
    boolean holdsUp(Block block) {
        if (!isDue) {
            return false;
        }
        Upstream server = seat.server();
        Entry entry = seat.entry();
        if (server != null && entry != null) {
            isDue = false;
            host.pause();
            begin(block, server, entry);
        } else if (hasSearched) {
            isDue = false;
            return false;
        } else {
            hasSearched = true;
            host.pause();
            seat.findIfOpen(host::resume);
        }
        return true;
    }

    private void begin(Block block, Upstream server, Entry entry) {
        if (carried.hasUnreadChange()) {
            // Nothing can be read in the block, and it may stay empty for long.
            carried.readUnlessTooSoon(server);
        }
        if (seat.takeDoubtOfGate()) {
            Opening.tryGate(server, entry, _ -> {
                seat.forgetEntry(false);
                isDue = true;
            });
        }
        if (entry.mode() == Entry.Mode.NEW) {
            Opening.outwaitOrphans(server, entry, _ -> {});
        }
        Answer begun = Opening.begin(block.beginSql(), server, _ -> {});
        server.whenQuiet(() -> {
            if (server.status() != Backend.IDLE) {
                server.noteEmptyBlock(block);
            }
            if (!begun.succeeded()) {
                server.endEmptyBlock();
            }
            host.resume();
        });
    }
}
