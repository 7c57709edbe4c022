package dev.switchback.protocol.routing;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.Slicing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The numbers by which the SQL port shows one database's types. Drivers keep a type's OID for the life of their process, and it has
 * another in each store, so each is shown by the number that it had in the first.
 */
public final class TypeNumbering {
    public static final TypeNumbering OWN = new TypeNumbering(Map.of());

    /** Flipped in the number of a later type, if an earlier one is shown by that. The sign stays, for drivers that have no unsigned numbers. */
    private static final int STAND_IN = 1 << 30;

    /** The shard whose clients learnt the numbers. A merge brings those of several into one database. */
    public record Origin(Slicing slicing, int shard) {}

    /**
     * As a store keeps it.
     *
     * @param origin null if it is for all clients
     * @param numbers each type's first number, by its own
     */
    public record Stored(@Nullable Origin origin, Map<Long, Long> numbers) {
        public boolean isForAll() {
            return origin == null || origin.slicing().shards() == 1;
        }

        public boolean isFor(DatabaseName name) {
            try {
                return origin == null || name.links(origin.slicing(), "").equals(List.of(origin.shard()));
            } catch (ProblemException unfit) {
                return false;
            }
        }
    }

    private final Map<Integer, Integer> firstByOwn = new HashMap<>();
    private final Map<Integer, Integer> ownByFirst = new HashMap<>();

    public TypeNumbering(Map<Long, Long> numbers) {
        numbers.forEach((own, first) -> {
            if (!own.equals(first) && ownByFirst.putIfAbsent(first.intValue(), own.intValue()) == null) {
                firstByOwn.put(own.intValue(), first.intValue());
            }
        });
    }

    public boolean changesNothing() {
        return firstByOwn.isEmpty();
    }

    /** Whether this is the own number of a type that had another before. */
    public boolean hasMoved(int own) {
        return firstByOwn.containsKey(own);
    }

    public int shown(int own) {
        return firstByOwn.getOrDefault(own, ownByFirst.containsKey(own) ? own ^ STAND_IN : own);
    }

    /** Any number by which no type is shown stays as it is. */
    public int own(int shown) {
        int flipped = shown ^ STAND_IN;
        return ownByFirst.getOrDefault(shown, shown(flipped) == shown ? flipped : shown);
    }
}
