package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.stores.postgres.catalog.Declaration;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.model.SequenceState;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Remarks;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Where a sequence fills the placement column, an insert that leaves out the id works only on a shard that draws ids of its own.
 *
 * @param states the sequence on each old shard
 */
record DrawnPlacement(Slicing old, Slicing next, List<SequenceState> states) {
    private static final int VALUES_TRIED = 64;

    boolean placesRecordsOf(Mapping mapping) {
        return !mapping.layout().holdsAGroup()
                && mapping.tables().stream()
                        .anyMatch(table -> states.getFirst().feeds().stream()
                                .anyMatch(draw -> draw.table().equals(table.name())
                                        && draw.column().equals(table.key().get(old.column()))));
    }

    /** Only a remainder lets shards take turns in one block. Where no old shard draws its own ids, nothing can rest on that. */
    void requireOwnIds(Refusals refusals) {
        String name = states.getFirst().name();

        if (next.shards() > 1
                && next.rule() != Placement.Rule.MODULO
                && IntStream.range(0, states.size()).anyMatch(this::drawsItsOwn)
                && !isDeclared()) {
            refusals.add(
                    Declaration.CODE,
                    "the values of " + name + " place the records, and "
                            + (next.rule() == Placement.Rule.RANGES ? "all but the last" : "each")
                            + " of the new shards would draw ids that belong on another",
                    "place the new store by modulo or, if the application sends each insert to the shard of its id,"
                            + " declare so on each old shard: "
                            + declaration().statementAfter(states.getFirst().comment()));
        }
    }

    /** A server that has several links draws the ids of them all. */
    void warnOfCanary(Remarks remarks) {
        if (old.towards(next).routedShards() > Math.min(old.shards(), next.shards()) && !isDeclared()) {
            remarks.warn(
                    Crossings.NO_CANARY,
                    "the values of " + states.getFirst().name() + " place the records, so there can be no canary:"
                            + " an insert would fail whenever it drew an id that the other store serves",
                    "cut over all at once, with no --percent, or, if the application sends each insert to the part of its id,"
                            + " declare so on each old shard: "
                            + declaration().statementAfter(states.getFirst().comment()));
        }
    }

    private Declaration declaration() {
        return new Declaration("SEQUENCE " + states.getFirst().name(), "any shard will do");
    }

    private boolean isDeclared() {
        return states.stream().allMatch(state -> declaration().isIn(state.comment()));
    }

    private boolean drawsItsOwn(int shard) {
        return states.get(shard)
                .values()
                .limit(VALUES_TRIED)
                .allMatch(value -> old.sliceOfPlacement(Long.toString(value)).shard() == shard);
    }
}
