package dev.switchback.router;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.protocol.spec.Slicing;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * A place in a listing. It names no route, so it stays good across a cutover and on any router.
 *
 * @param shapedAt names the numbering that {@code shard} is of
 */
record Cursor(
        int format,
        String dataset,
        Epoch shapedAt,
        int shard,
        @Nullable List<String> after) {
    private static final int FORMAT = 2;

    /** A cursor travels in a URL. A key that is longer than this fits in PostgreSQL's index only because it compresses well. */
    private static final int MOST_PLAIN_BYTES = 4 << 10;

    private static final int MOST_INFLATED_BYTES = 1 << 20;

    /** Format 1 has no {@code shapedAt}. It dates from before moves, so it is of the numbering that adoption gave. */
    Cursor {
        shapedAt = Objects.requireNonNullElse(shapedAt, Epoch.NONE);
    }

    static Cursor parse(String text, String dataset, DatasetRoutes routes) {
        if (text.isEmpty()) {
            return new Cursor(FORMAT, dataset, routes.shapedAt(), 0, null);
        }
        try {
            Cursor cursor = Json.read(inflated(Base64.getUrlDecoder().decode(text)), Cursor.class);
            if (cursor != null && cursor.format >= 1 && cursor.format <= FORMAT && dataset.equals(cursor.dataset)) {
                if (cursor.shapedAt.equals(Epoch.NONE) && isAsAdopted(routes)) {
                    cursor = new Cursor(FORMAT, dataset, routes.shapedAt(), cursor.shard, cursor.after);
                }
                cursor.requireNumbering(routes);
                if (cursor.fits(routes.slicing())) {
                    return cursor;
                }
            }
        } catch (IllegalArgumentException | JacksonException | IOException malformed) {
            // Refused below, like any other that we did not give out.
        }
        throw new ProblemException(400, "bad_cursor", "'after' must be the 'next' of an earlier page of this dataset");
    }

    Cursor at(int nextShard, @Nullable List<String> lastKey) {
        return new Cursor(FORMAT, dataset, shapedAt, nextShard, lastKey);
    }

    void requireNumbering(DatasetRoutes routes) {
        if (routes.shapedAt().isAfter(shapedAt)) {
            throw new ProblemException(
                    410,
                    "cursor_expired",
                    "a move between stores has started or ended since this listing began; start it again, without 'after'");
        }
        if (shapedAt.isAfter(routes.shapedAt())) {
            throw new ProblemException(
                    503,
                    "not_ready",
                    "the cursor is from a router with newer routes than this one; use another router");
        }
    }

    String text() {
        byte[] json = Json.bytes(this);
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(json.length > MOST_PLAIN_BYTES ? deflated(json) : json);
    }

    private static byte[] deflated(byte[] json) {
        try (InputStream bytes = new DeflaterInputStream(new ByteArrayInputStream(json))) {
            return bytes.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] inflated(byte[] given) throws IOException {
        if (given.length == 0 || given[0] == '{') {
            return given;
        }
        try (InputStream json = new InflaterInputStream(new ByteArrayInputStream(given))) {
            return json.readNBytes(MOST_INFLATED_BYTES);
        }
    }

    /** Only adoption adds the first layout and numbers the shards in one epoch. */
    private static boolean isAsAdopted(DatasetRoutes routes) {
        return routes.layouts().getFirst().id().equals(LayoutId.addedAt(routes.shapedAt()));
    }

    private boolean fits(Slicing slicing) {
        return shard >= 0
                && shard < slicing.routedShards()
                && (after == null
                        || (after.size() == slicing.keyColumns().size()
                                && after.stream().allMatch(Objects::nonNull)));
    }
}
