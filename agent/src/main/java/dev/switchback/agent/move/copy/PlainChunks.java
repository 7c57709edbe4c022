package dev.switchback.agent.move.copy;

import dev.switchback.agent.move.copy.Companions.Companion;
import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.agent.pass.Pass;
import dev.switchback.stores.api.Contents.Digest;
import dev.switchback.stores.api.PlainRows;
import dev.switchback.stores.api.PlainRows.Outcome;
import dev.switchback.stores.api.PlainRows.Share;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.Ranges.Range;
import dev.switchback.stores.api.Side;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Copies and compares a link's chunks as {@link PlainRows}, together with its {@link Companions}. */
public final class PlainChunks {
    /** Below this, a link's calls would cost more than its rows. */
    private static final int LEAST_FOR_A_LINK = 256;

    /** Records a chunk of this link as verified, after a closer look unless its digests agree. */
    interface Judge {
        boolean note(Range range, Digest chunk, boolean agree);
    }

    private final int link;
    private final PlainRows old;
    private final PlainRows next;
    private final Companions copying;
    private final Companions verifying;

    public PlainChunks(StorePair ends, int linksPerShard, IntFunction<Side> newSideOf) {
        this.link = ends.link();
        int first = link - link % linksPerShard;
        List<Integer> links =
                IntStream.range(first, first + linksPerShard).boxed().toList();
        this.old = ends.old().side().copies().plainRows();
        this.next = ends.next().side().copies().plainRows();
        this.copying = new Companions(Ranges.Pass.COPY, link, ends.next().ranges(), links, newSideOf);
        this.verifying = new Companions(Ranges.Pass.VERIFY, link, ends.next().ranges(), links, newSideOf);
    }

    boolean areAllowed() {
        Optional<String> form = old.form();
        return form.isPresent() && form.equals(next.form());
    }

    List<Range> due(Ranges.Pass pass) {
        return companionsIn(pass).due();
    }

    boolean isInOthersHands(Ranges.Pass pass) {
        return companionsIn(pass).haveAllThatIsLeft();
    }

    private Companions companionsIn(Ranges.Pass pass) {
        return pass == Ranges.Pass.COPY ? copying : verifying;
    }

    /** Counts its companions' records too, since the throttle must. */
    Optional<Pass.Reach> copy(Range range, int size, Pass.Work asRecords) {
        List<Companion> companions = copying.in(range).orElse(null);
        if (companions == null) {
            return Optional.empty();
        }
        List<Share> shares = old.copyOut(range, sizeForEach(size, companions), links(companions));
        Outcome outcome = deliver(shares, link, next, range);
        if (outcome != Outcome.STORED) {
            return outcome == Outcome.DECLINED ? asRecords.chunk(range, size) : Optional.empty();
        }
        Pass.Reach reach = new Pass.Reach(
                shares.getFirst().ends(),
                shares.stream().mapToInt(share -> share.versions().size()).sum());
        copying.bring(
                companions,
                range,
                reach.ends(),
                reach.records(),
                each -> deliver(shares, each.link(), rowsOf(each), each.range()) == Outcome.STORED);
        return Optional.of(reach);
    }

    private static Outcome deliver(List<Share> shares, int link, PlainRows into, Range range) {
        return shares.stream()
                .filter(share -> share.link() == link)
                .findFirst()
                .map(share -> into.copyIn(range, share))
                .orElse(Outcome.DECLINED);
    }

    Optional<Pass.Reach> compare(Range range, int size, Judge judge) {
        List<Companion> companions = verifying.in(range).orElse(null);
        if (companions == null) {
            return Optional.empty();
        }
        List<Integer> links = links(companions);
        List<Digest> digests = old.digest(range.from(), range.upto(), sizeForEach(size, companions), links);
        Digest own = digests.getFirst();
        boolean agree = agrees(next, link, range, own);
        Pass.Reach reach = new Pass.Reach(
                own.ends(), digests.stream().mapToInt(Digest::size).sum());
        // Before any closer look, during which writes would outdate their digests.
        verifying.bring(companions, range, reach.ends(), reach.records(), each -> {
            Digest theirs = digests.get(links.indexOf(each.link()));
            return agrees(rowsOf(each), each.link(), range, theirs)
                    && each.side().ranges().noteVerified(each.range(), theirs, Map.of());
        });
        return reach.onlyIf(judge.note(range, own, agree));
    }

    private static boolean agrees(PlainRows mirror, int link, Range range, Digest ofOld) {
        Long value = mirror.digest(range.from(), ofOld.ends(), 0, List.of(link))
                .getFirst()
                .value();
        return value != null && value.equals(ofOld.value());
    }

    private static PlainRows rowsOf(Companion companion) {
        return companion.side().copies().plainRows();
    }

    private List<Integer> links(List<Companion> companions) {
        return Stream.concat(Stream.of(link), companions.stream().map(Companion::link))
                .toList();
    }

    private static int sizeForEach(int size, List<Companion> companions) {
        return Math.max(size / (1 + companions.size()), Math.min(size, LEAST_FOR_A_LINK));
    }
}
