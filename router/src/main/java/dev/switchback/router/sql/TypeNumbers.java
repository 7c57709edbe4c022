package dev.switchback.router.sql;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An enum or an extension's type has another OID in each store, and drivers remember OIDs. So a type keeps the number by
 * which this session first knew it. One that it has not met passes unchanged, since its driver will look that up. So does one
 * that the driver has been seen to look up by its number, since it goes on to learn its parts' numbers there.
 */
final class TypeNumbers {
    private static final int FIRST_USER_OID = 16384;
    private static final int BYTES_PER_TYPE = 128;

    /** From here on are the numbers of types whose own is taken. They are positive for a driver that has only signed ones. */
    private static final int FIRST_STAND_IN = 2_000_000_000;

    // What a RowDescription has of each column, between its table and its type, and after that.
    private static final int BYTES_OF_PLACE = 2;
    private static final int BYTES_AFTER_TYPE = 8;

    private record Met(int number, Destination.@Nullable Server where) {}

    private final Map<String, Met> firstMet = new HashMap<>(2);
    /** Each number that the client has been shown, or has sent. */
    private final Map<Integer, String> known = new HashMap<>(2);
    /** In the order in which a number that has not been met is likely to come from them. */
    private final SequencedMap<Destination.Server, Map<Integer, String>> visited = new LinkedHashMap<>(2);

    private final Set<String> namesLookedUp = new HashSet<>(2);
    private final Set<String> namesRegistered = new HashSet<>(2);
    private final UnlistedTypes unlisted = new UnlistedTypes();
    private final TableNumbers tables;
    private boolean keepsOtherNumbers;
    private Destination.@Nullable Server server;
    private Map<Integer, String> present = Map.of();

    TypeNumbers(Map<String, String> login) {
        tables = new TableNumbers(login);
    }

    TableNumbers tables() {
        return tables;
    }

    void arrive(Destination store) {
        server = store.server();
        present = store.typeNames();
        visited.put(store.server(), present);
    }

    /** The session's program knows the type by this number, unless the session has heard otherwise. */
    void keep(String name, int number) {
        if (!firstMet.containsKey(name) && known.putIfAbsent(number, name) == null) {
            firstMet.put(name, new Met(number, null));
            keepsOtherNumbers |= !name.equals(present.get(number));
        }
    }

    boolean showsOtherNumbers() {
        return keepsOtherNumbers || (visited.size() > 1 && (!known.isEmpty() || unlisted.size() > 0));
    }

    UnlistedTypes unlisted() {
        return unlisted;
    }

    /** By the present server's numbers. */
    Map<Integer, String> names() {
        return present;
    }

    int heldBytes() {
        return (known.size() + unlisted.size()) * BYTES_PER_TYPE + tables.heldBytes();
    }

    /** Gives a Parse message with the present server's numbers. The client's own is left as it is. */
    byte[] toServer(byte[] parse) {
        ByteBuf body = Unpooled.wrappedBuffer(parse).skipBytes(Wire.HEADER_BYTES);
        ByteBuf changed = null;
        for (int left = Wire.readCount(Wire.skipText(Wire.skipText(body))); left > 0; left--) {
            int at = body.readerIndex();
            int oid = Wire.readInt(body);
            int there = toServer(oid);
            if (there != oid) {
                changed = (changed == null ? Unpooled.copiedBuffer(parse) : changed).setInt(at, there);
            }
        }
        return changed == null ? parse : changed.array();
    }

    int toServer(int oid) {
        if (!isUsers(oid)) {
            return oid;
        }
        if (unlisted.has(oid)) {
            return unlisted.toServer(oid);
        }
        String name = known.computeIfAbsent(
                oid,
                _ -> visited.values().stream()
                        .map(names -> names.get(oid))
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null));
        if (name == null) {
            return unlisted.toServer(oid);
        }
        boolean isPresent = name.equals(present.get(oid));
        firstMet.putIfAbsent(name, new Met(oid, isPresent ? server : null));
        return isPresent ? oid : numberIn(present, name).orElse(oid);
    }

    /** The latest, since the names of dropped types stay listed. */
    static Optional<Integer> numberIn(Map<Integer, String> names, String name) {
        return names.entrySet().stream()
                .filter(each -> each.getValue().equals(name))
                .map(Map.Entry::getKey)
                .max(Integer::compareUnsigned);
    }

    /** The client reads the present server's catalog of types. */
    void noteCatalogRead() {
        if (server != null) {
            visited.putFirst(server, present);
        }
    }

    /** Gives the present server's number for one that the client asks the catalog about. */
    int lookedUp(int number) {
        String name = known.get(number);
        if (name != null) {
            namesLookedUp.add(name);
        }
        return name != null || unlisted.has(number) ? toServer(number) : number;
    }

    /** As {@link #toServer}, for a question whose answer gets the session's numbers again. */
    int askedAbout(int number) {
        return known.containsKey(number) || unlisted.has(number) ? toServer(number) : number;
    }

    /** As {@link #toClient}, in the answer from which a driver learns the type. */
    int register(int oid) {
        String name = present.get(oid);
        int shown = toClient(oid);
        if (name != null) {
            namesRegistered.add(name);
        } else if (isUsers(oid)) {
            unlisted.toServer(shown);
        }
        return shown;
    }

    /** The client is told the store's own number, which it may register, or put into SQL. */
    void noteToldAsItIs(int oid) {
        String name = present.get(oid);
        if (name != null && !firstMet.containsKey(name) && !known.containsKey(oid) && !unlisted.hasMoved(oid)) {
            register(oid);
        }
    }

    /**
     * As {@link #toClient}, inside a binary value. A driver may have learnt any type that it has not registered from the catalog.
     *
     * @param whereDescribed the type's number in the store that described the statement
     */
    int insideValue(int oid, int whereDescribed) {
        String name = present.get(oid);
        if (name == null) {
            return unlisted.knownAs(oid).orElse(whereDescribed);
        }
        boolean isTaken = !name.equals(known.getOrDefault(whereDescribed, name));
        return isTaken || namesRegistered.contains(name) ? toClient(oid) : whereDescribed;
    }

    /**
     * Rewrites a RowDescription or a ParameterDescription in place.
     *
     * @param declared the session may know a type by two numbers, and its driver expects the one that it gave for a parameter
     */
    void toClient(char type, ByteBuf body, List<Integer> declared) {
        boolean ofRows = type == Backend.ROW_DESCRIPTION;
        int count = Wire.readCount(body);
        for (int at = 0; at < count; at++) {
            if (ofRows) {
                Wire.skipText(body).setInt(body.readerIndex(), tables.toClient(Wire.readInt(body)));
                body.skipBytes(BYTES_OF_PLACE);
            }
            int shown = toClient(Wire.readInt(body));
            boolean isDeclared = !ofRows && at < declared.size() && isUsers(declared.get(at));
            body.setInt(body.readerIndex() - Integer.BYTES, isDeclared ? declared.get(at) : shown);
            body.skipBytes(ofRows ? BYTES_AFTER_TYPE : 0);
        }
    }

    int toClient(int oid) {
        if (!isUsers(oid)) {
            return oid;
        }
        String name = present.get(oid);
        if (name == null) {
            return unlisted.toClient(oid, known.containsKey(oid));
        }
        Met met = firstMet.get(name);
        boolean isTaken = !name.equals(known.getOrDefault(oid, name)) || unlisted.hasMoved(oid);
        boolean wasMetHere = met == null || Objects.equals(met.where(), server);
        if (met != null && (isTaken || (!wasMetHere && !namesLookedUp.contains(name)))) {
            return met.number();
        }
        int shown = isTaken ? freeStandIn() : oid;
        known.put(shown, name);
        if (wasMetHere) {
            firstMet.put(name, new Met(shown, server));
        }
        return shown;
    }

    private int freeStandIn() {
        int number = FIRST_STAND_IN + known.size();
        while (known.containsKey(number)) {
            number++;
        }
        return number;
    }

    static boolean isUsers(int oid) {
        return Integer.compareUnsigned(oid, FIRST_USER_OID) >= 0;
    }
}
