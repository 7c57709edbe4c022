package dev.switchback.protocol.spec;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.SliceId;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How a key finds its slice, fixed at adoption. A store computes the same in its own language.
 *
 * @param column the position of the placement column in {@code keyColumns}
 * @param target during a move, the new store's slicing. Each {@link Link} then counts as a shard, with slices of its own.
 */
public record Slicing(
        List<String> keyColumns,
        int column,
        ValueType type,
        Placement.Rule rule,
        List<Long> bounds,
        int shards,
        @Nullable Slicing target) {
    public static final int BUCKETS = 16;

    /** A transaction may span a group, so all of it is one slice. */
    public static final Slicing OF_A_GROUP = new Slicing(
            List.of("table of group", "key of row"), 0, ValueType.OPAQUE, Placement.Rule.HASH, List.of(), 1, null);

    private static final Pattern UUID_TEXT = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

    /** The placement column's type, as far as Java must understand it. */
    public enum ValueType {
        INTEGER,
        TEXT,
        UUID,
        /** Only the store knows which spellings are equal, so there is one shard with one slice. */
        OPAQUE
    }

    public int bucketsPerShard() {
        return type == ValueType.OPAQUE ? 1 : BUCKETS;
    }

    /** Fails with a 400 for a group, whose records have no keys that a client could know. */
    public void requireRecordApi() {
        if (type == ValueType.OPAQUE && keyColumns.equals(OF_A_GROUP.keyColumns())) {
            throw new ProblemException(
                    400, "not_supported", "a group has no record API; connect to a router's SQL port");
        }
    }

    /** The key's placement value in its one spelling. Fails with a 400 if the key cannot be this dataset's. */
    public String placementValue(List<String> key) {
        if (key.size() != keyColumns.size()) {
            throw badKey("the key has " + key.size() + " parts, and needs one for each of " + keyColumns);
        }
        String value = key.get(column);
        return switch (type) {
            case INTEGER -> Long.toString(integer(value));
            case UUID -> uuid(value);
            case TEXT, OPAQUE -> value;
        };
    }

    public Slicing towards(@Nullable Slicing next) {
        return new Slicing(keyColumns, column, type, rule, bounds, shards, next);
    }

    /** How many values {@link SliceId#shard} can take. */
    public int routedShards() {
        return shards * linksPerShard();
    }

    /** Outside a move, both of its ends are the shard itself. */
    public Link link(int routedShard) {
        int from = routedShard / linksPerShard();
        return new Link(from, target == null ? from : routedShard % linksPerShard() * stride() + from % stride());
    }

    /** In order, and with this one. */
    public List<Integer> linksOfSameOldShard(int link) {
        int first = link / linksPerShard() * linksPerShard();
        return IntStream.range(first, first + linksPerShard()).boxed().toList();
    }

    public int linksPerShard() {
        return target == null ? 1 : target.shards() / stride();
    }

    /** Where both stores take a remainder of one number, shards that differ modulo this can share no record. */
    public int stride() {
        return target == null || rule != target.rule() || rule == Placement.Rule.RANGES
                ? 1
                : commonDivisor(shards, target.shards());
    }

    /** The greatest. A router works it out for each link at each change of the routes, where {@code BigInteger} took a fifth of its time. */
    public static int commonDivisor(int one, int other) {
        return other == 0 ? one : commonDivisor(other, one % other);
    }

    public SliceId sliceOf(List<String> key) {
        return sliceOfValue(placementValue(key));
    }

    /** Takes the placement column's value alone, in any spelling. */
    public SliceId sliceOfPlacement(String value) {
        return sliceOf(Collections.nCopies(keyColumns.size(), value));
    }

    private SliceId sliceOfValue(String value) {
        SliceId own = inOwnStore(value);
        return target == null
                ? own
                : new SliceId(
                        own.shard() * linksPerShard() + target.inOwnStore(value).shard() / stride(), own.bucket());
    }

    private SliceId inOwnStore(String value) {
        if (type == ValueType.OPAQUE) {
            return new SliceId(0, 0);
        }
        if (type != ValueType.INTEGER || rule == Placement.Rule.HASH) {
            ByteBuffer digest = ByteBuffer.wrap(md5(value));
            return new SliceId(Integer.remainderUnsigned(digest.getInt(), shards), digest.get() & (BUCKETS - 1));
        }
        long number = Long.parseLong(value);
        int shard = rule == Placement.Rule.MODULO
                ? Math.floorMod(number, shards)
                : (int) bounds.stream().filter(bound -> bound <= number).count();
        return new SliceId(shard, Math.floorMod(number / shards, BUCKETS));
    }

    private long integer(String value) {
        // Long.parseLong alone would take the digits of other scripts, which a store does not.
        if (!isInteger(value)) {
            throw badKey(keyColumns.get(column) + " must be an integer");
        }
        try {
            return Long.parseLong(value);
        } catch (NumberFormatException tooLong) {
            throw badKey(keyColumns.get(column) + " must fit in 64 bits");
        }
    }

    private static boolean isInteger(String value) {
        int start = value.startsWith("+") || value.startsWith("-") ? 1 : 0;
        for (int i = start; i < value.length(); i++) {
            if (value.charAt(i) < '0' || value.charAt(i) > '9') {
                return false;
            }
        }
        return value.length() > start;
    }

    private String uuid(String value) {
        if (!UUID_TEXT.matcher(value).matches()) {
            throw badKey(keyColumns.get(column) + " must be a UUID");
        }
        return value.toLowerCase(Locale.ROOT);
    }

    private static ProblemException badKey(String detail) {
        return new ProblemException(400, "bad_key", detail);
    }

    private static byte[] md5(String value) {
        try {
            return MessageDigest.getInstance("MD5").digest(value.getBytes(StandardCharsets.UTF_8));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
