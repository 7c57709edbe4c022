package dev.switchback.agent.index;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.SearchStore;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How a record's key and version are spelled in an index. */
final class Documents {

    private static final int COUNTER_BITS = 32;

    /** An outsider's update raises a version by one. Our next one still lands, and we can tell that one from our own. */
    private static final int SLACK_BITS = 8;

    private static final int LONGEST_ID_BYTES = 512;
    private static final String DIGEST_PREFIX = "switchback-key-";

    private Documents() {}

    /** A key that the index would not take as an id, or that looks like a digest, goes under its digest. */
    static String idOf(List<String> key) {
        String spelled = spell(key);
        byte[] bytes = spelled.getBytes(StandardCharsets.UTF_8);
        if (bytes.length > 0 && bytes.length <= LONGEST_ID_BYTES && !isDigest(spelled)) {
            return spelled;
        }
        try {
            return DIGEST_PREFIX
                    + HexFormat.of()
                            .formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    static boolean isDigest(String id) {
        return id.length() == DIGEST_PREFIX.length() + 64 && id.startsWith(DIGEST_PREFIX);
    }

    private static String spell(List<String> key) {
        return key.size() == 1
                ? key.getFirst()
                : key.stream()
                        .map(part -> part.replace("%", "%25").replace("/", "%2F"))
                        .collect(Collectors.joining("/"));
    }

    /** Empty if no key of this width has the id, or it is a digest. */
    static Optional<List<String>> keyOf(String id, int width) {
        List<String> key = width == 1
                ? List.of(id)
                : Stream.of(id.split("/", -1))
                        .map(part -> part.replace("%2F", "/").replace("%25", "%"))
                        .toList();
        return key.size() == width && idOf(key).equals(id) && id.indexOf('\0') < 0
                ? Optional.of(key)
                : Optional.empty();
    }

    static long pack(IndexLayout layout, Version version) {
        long plain = Math.addExact(
                Math.multiplyExact(version.epoch().placeInEra(), 1L << COUNTER_BITS), version.counter() + 1);
        return Math.addExact(layout.design().versionBase(), Math.multiplyExact(plain, 1L << SLACK_BITS));
    }

    /** The highest version that packs to this or less. */
    static Version unpack(IndexLayout layout, long packed) {
        long plain = Math.max(0, ((packed - layout.design().versionBase()) >> SLACK_BITS) - 1);
        long place = plain >> COUNTER_BITS;
        long eraBegan = place == 0 ? 0 : layout.id().value() - layout.id().value() % Epoch.IN_AN_ERA;
        return new Version(new Epoch(eraBegan + place), plain & ((1L << COUNTER_BITS) - 1));
    }

    /** Whether one of our writes can have left this version. */
    static boolean isPacked(IndexLayout layout, long version) {
        return pack(layout, unpack(layout, version)) == version;
    }

    /** One that could not be made is a tombstone, so that its earlier version does not go on being found. */
    static SearchStore.Document of(IndexLayout layout, Feed.Entry entry) {
        return new SearchStore.Document(idOf(entry.key()), pack(layout, entry.version()), entry.source());
    }
}
