package dev.switchback.router.port;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.Link;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.router.sql.SqlRefusal;
import java.math.BigInteger;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a client asks for as its database: {@code DATASET[.PART][.STORE]}. */
record DatabaseName(
        String text, String dataset, Part part, @Nullable String store) {
    static final String NO_SUCH_DATABASE = "3D000";

    private static final Pattern FORM =
            Pattern.compile("([^.]+)(?:\\.(?:(\\d{1,9})of(\\d{1,9})|(-?\\d+)))?(?:\\.(.+))?");

    sealed interface Part {}

    record Whole() implements Part {}

    /** The records that the dataset's rule would put on this shard, were there so many. */
    record Share(int number, int of) implements Part {}

    record Value(String placement) implements Part {}

    static DatabaseName parse(String text) {
        Matcher form = FORM.matcher(text);
        if (!form.matches()) {
            throw new SqlRefusal(
                    NO_SUCH_DATABASE,
                    "\"" + text
                            + "\" names no dataset; write DATASET, DATASET.5of8 or DATASET.VALUE, and .STORE to pin a store");
        }
        Part part = form.group(2) != null
                ? new Share(Integer.parseInt(form.group(2)), Integer.parseInt(form.group(3)))
                : form.group(4) != null ? new Value(form.group(4)) : new Whole();
        if (part instanceof Share(int number, int of) && number >= of) {
            throw new SqlRefusal(
                    NO_SUCH_DATABASE, "\"" + text + "\" names no part; they are numbered from 0, as shards are");
        }
        return new DatabaseName(text, form.group(1), part, form.group(5));
    }

    /** The links, or outside a move the shards, that may hold its records. There is at least one. */
    List<Integer> links(Slicing slicing) {
        if (part instanceof Value(String placement)) {
            try {
                return List.of(slicing.sliceOfPlacement(placement).shard());
            } catch (ProblemException unfit) {
                throw new SqlRefusal(
                        NO_SUCH_DATABASE, "\"" + text + "\": " + unfit.problem().detail());
            }
        }
        List<Integer> all = IntStream.range(0, slicing.routedShards()).boxed().toList();
        if (!(part instanceof Share share)) {
            return all;
        }
        return all.stream()
                .filter(number -> overlaps(share, slicing, slicing.link(number)))
                .toList();
    }

    /** A share goes by the old store's rule, unless only the new store has that many shards. */
    private static boolean overlaps(Share share, Slicing slicing, Link link) {
        Slicing target = slicing.target();
        if (target == null) {
            return overlaps(share, slicing, slicing, link.from());
        }
        Slicing meant = share.of() == target.shards() && share.of() != slicing.shards() ? target : slicing;
        return overlaps(share, meant, slicing, link.from()) && overlaps(share, meant, target, link.to());
    }

    private static boolean overlaps(Share share, Slicing meant, Slicing store, int shard) {
        if (meant.rule() != store.rule()) {
            return true;
        }
        if (store.rule() == Placement.Rule.RANGES) {
            return share.of() != store.shards() || !meant.bounds().equals(store.bounds()) || shard == share.number();
        }
        int stride = BigInteger.valueOf(share.of())
                .gcd(BigInteger.valueOf(store.shards()))
                .intValue();
        return shard % stride == share.number() % stride;
    }
}
