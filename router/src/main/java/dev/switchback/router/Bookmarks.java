package dev.switchback.router;

import dev.switchback.protocol.search.Bookmark;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.concurrent.atomic.AtomicLong;

/** Gives out this process's bookmarks, in one order for all of its event loops. */
final class Bookmarks {
    private static final String RUN = HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    private static final AtomicLong COUNT = new AtomicLong();

    private Bookmarks() {}

    static Bookmark next() {
        return new Bookmark(RUN, COUNT.incrementAndGet());
    }
}
