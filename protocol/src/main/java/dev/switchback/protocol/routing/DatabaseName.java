package dev.switchback.protocol.routing;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Slicing;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a client asks the SQL port for as its database: {@code DATASET[.PART][.STORE]}. A bad one is a {@link ProblemException}. */
public record DatabaseName(
        String text, String dataset, Part part, @Nullable String store) {
    private static final Pattern FORM =
            Pattern.compile("([^.]+)(?:\\.(?:(\\d{1,9})of(\\d{1,9})|(-?\\d+)))?(?:\\.(.+))?");

    public sealed interface Part {}

    public record Whole() implements Part {}

    /** The records that the dataset's rule would put on this shard, were there so many. */
    public record Share(int number, int of) implements Part {}

    public record Value(String placement) implements Part {}

    public static DatabaseName parse(String text) {
        Matcher form = FORM.matcher(text);
        if (!form.matches()) {
            throw bad("\"" + text
                    + "\" names no dataset; write DATASET, DATASET.5of8 or DATASET.VALUE, and .STORE to pin a store");
        }
        Part part = form.group(2) != null
                ? new Share(Integer.parseInt(form.group(2)), Integer.parseInt(form.group(3)))
                : form.group(4) != null ? new Value(form.group(4)) : new Whole();
        if (part instanceof Share share && share.number() >= share.of()) {
            throw bad("\"" + text + "\" names no part; they are numbered from 0, as shards are");
        }
        return new DatabaseName(text, form.group(1), part, form.group(5));
    }

    /** The links, or outside a move the shards, that may hold its records. There is at least one. */
    public List<Integer> links(DatasetRoutes routes) {
        return links(routes.slicing(), routes.layouts().get(0).store());
    }

    /** The same, by the slicing of {@code oldStore}. */
    public List<Integer> links(Slicing slicing, String oldStore) {
        if (part instanceof Value value) {
            try {
                return List.of(slicing.sliceOfPlacement(value.placement()).shard());
            } catch (ProblemException unfit) {
                throw bad("\"" + text + "\": " + unfit.problem().detail());
            }
        }
        List<Integer> all = IntStream.range(0, slicing.routedShards()).boxed().toList();
        if (!(part instanceof Share share)) {
            return all;
        }
        Slicing target = Objects.requireNonNullElse(slicing.target(), slicing);
        // With no store it is the old one's, unless only the new one has that many shards.
        boolean ofNewStore = store == null
                ? share.of() == target.shards() && share.of() != slicing.shards()
                : !store.equals(oldStore);
        Slicing meant = ruleOfShares(slicing, ofNewStore, share.of());
        return all.stream()
                .filter(number -> overlaps(
                                share, meant, slicing, slicing.link(number).from())
                        && overlaps(share, meant, target, slicing.link(number).to()))
                .toList();
    }

    /** Whose rule divides a store into so many shares. Nobody chose that of a single shard, so in a move it is the other store's. */
    public static Slicing ruleOfShares(Slicing slicing, boolean ofNewStore, int shares) {
        Slicing target = Objects.requireNonNullElse(slicing.target(), slicing);
        Slicing own = ofNewStore ? target : slicing;
        Slicing other = ofNewStore ? slicing : target;
        return own.shards() == 1 && (other.rule() != Placement.Rule.RANGES || other.shards() == shares) ? other : own;
    }

    private static boolean overlaps(Share share, Slicing meant, Slicing store, int shard) {
        if (meant.rule() != store.rule()) {
            return true;
        }
        if (store.rule() == Placement.Rule.RANGES) {
            return share.of() != store.shards() || !meant.bounds().equals(store.bounds()) || shard == share.number();
        }
        int stride = Slicing.commonDivisor(share.of(), store.shards());
        return shard % stride == share.number() % stride;
    }

    private static ProblemException bad(String why) {
        return new ProblemException(400, "bad_database", why);
    }
}
