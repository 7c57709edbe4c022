package dev.switchback.router.sql;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * An enum or an extension's type has another OID in each store, and drivers remember OIDs. So a type keeps the number by
 * which this session first knew it. One that it has not met passes unchanged, since its driver will look that up.
 */
final class TypeNumbers {
    private static final int FIRST_USER_OID = 16384;
    private static final int BYTES_PER_TYPE = 64;

    // What a RowDescription has of each column, before and after its type.
    private static final int BYTES_BEFORE_TYPE = 6;
    private static final int BYTES_AFTER_TYPE = 8;

    private final Map<String, Integer> known = new HashMap<>(2);
    private final Map<Destination.Server, Map<Integer, String>> visited = new LinkedHashMap<>(2);
    private Map<Integer, String> present = Map.of();

    void arrive(Destination store) {
        present = store.typeNames();
        visited.put(store.server(), present);
    }

    /** By the present server's numbers. */
    Map<Integer, String> names() {
        return present;
    }

    int heldBytes() {
        return known.size() * BYTES_PER_TYPE;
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
        Optional<String> name = keyOf(known, oid)
                .or(() -> visited.values().stream()
                        .map(names -> names.get(oid))
                        .filter(Objects::nonNull)
                        .findFirst());
        name.ifPresent(met -> known.putIfAbsent(met, oid));
        return name.filter(met -> !met.equals(present.get(oid)))
                .flatMap(met -> keyOf(present, met))
                .orElse(oid);
    }

    static <K, V> Optional<K> keyOf(Map<K, V> map, V value) {
        return map.entrySet().stream()
                .filter(each -> each.getValue().equals(value))
                .map(Map.Entry::getKey)
                .findAny();
    }

    /** Rewrites a RowDescription or a ParameterDescription in place. */
    void toClient(char type, ByteBuf body) {
        boolean ofRows = type == Backend.ROW_DESCRIPTION;
        for (int left = Wire.readCount(body); left > 0; left--) {
            int at = (ofRows ? Wire.skipText(body).skipBytes(BYTES_BEFORE_TYPE) : body).readerIndex();
            int oid = Wire.readInt(body);
            String name = isUsers(oid) ? present.get(oid) : null;
            if (name != null) {
                body.setInt(at, known.computeIfAbsent(name, _ -> oid));
            }
            body.skipBytes(ofRows ? BYTES_AFTER_TYPE : 0);
        }
    }

    static boolean isUsers(int oid) {
        return Integer.compareUnsigned(oid, FIRST_USER_OID) >= 0;
    }
}
