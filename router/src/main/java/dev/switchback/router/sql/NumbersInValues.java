package dev.switchback.router.sql;

import dev.switchback.pgwire.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * In binary form an array has its elements' type, and a composite those of its fields. A driver writes and expects the numbers of the
 * store that described its statement, or those that it has registered, so after a handoff they are changed on the way.
 *
 * @param containers by their place among a message's values
 */
record NumbersInValues(
        Map<Integer, Entry.Container> containers,
        Entry entry,
        UnlistedTypes unlisted,
        IntUnaryOperator renumber,
        boolean isToServer) {
    /** The types record and record[]. */
    static final Map<Integer, Entry.Container> ANONYMOUS =
            Map.of(2249, Entry.Container.COMPOSITE, 2287, Entry.Container.ARRAY);

    private static final int DEEPEST = 32;

    /** Gives a Bind with the present server's numbers. The client's own is left as it is. */
    static byte[] toServer(
            byte[] bind, List<Integer> parameterTypes, @Nullable Shape described, Entry entry, TypeNumbers types) {
        Map<Integer, Integer> places = new HashMap<>();
        parameterTypes.forEach(type -> places.put(places.size(), type));
        ByteBuf body = formatsOf(bind);
        Map<Integer, Entry.Container> containers = inBinary(
                places,
                described == null ? Map.of() : described.unlistedParameters(),
                readFormats(body),
                entry,
                types.unlisted());
        if (containers.isEmpty()) {
            return bind;
        }
        byte[] changed = bind.clone();
        new NumbersInValues(containers, entry, types.unlisted(), types::toServer, true)
                .change(Unpooled.wrappedBuffer(changed).skipBytes(body.readerIndex()));
        return changed;
    }

    /** The places of the columns that this Bind asks for in binary form. */
    static IntPredicate binaryResultsOf(byte[] bind) {
        ByteBuf body = formatsOf(bind);
        body.skipBytes(Short.BYTES * Wire.readCount(body));
        for (int left = Wire.readCount(body); left > 0; left--) {
            body.skipBytes(Math.max(0, body.readInt()));
        }
        return readFormats(body);
    }

    /** For a statement's rows, unless they need no change. */
    static @Nullable NumbersInValues toClient(IntPredicate isBinary, Shape described, Entry entry, TypeNumbers types) {
        Map<Integer, String> present = types.names();
        Map<Integer, Entry.Container> containers = inBinary(
                described.columnTypesAt(present), described.unlistedColumns(), isBinary, entry, types.unlisted());
        IntUnaryOperator renumber = type -> types.insideValue(type, described.ownNumberOf(present, type));
        return containers.isEmpty() ? null : new NumbersInValues(containers, entry, types.unlisted(), renumber, false);
    }

    private static ByteBuf formatsOf(byte[] bind) {
        return Wire.skipText(Wire.skipText(Unpooled.wrappedBuffer(bind).skipBytes(Wire.HEADER_BYTES)));
    }

    /** Reads a list of formats, in which a single one stands for all. */
    private static IntPredicate readFormats(ByteBuf formats) {
        int count = Wire.readCount(formats);
        BitSet binary = new BitSet();
        for (int at = 0; at < count; at++) {
            binary.set(at, Wire.readCount(formats) != 0);
        }
        return place -> binary.get(count == 1 ? 0 : place);
    }

    private static Map<Integer, Entry.Container> inBinary(
            Map<Integer, Integer> typesByPlace,
            Map<Integer, Integer> unlistedByPlace,
            IntPredicate isBinary,
            Entry entry,
            UnlistedTypes unlisted) {
        Map<Integer, Entry.Container> containers = new HashMap<>(0);
        typesByPlace.forEach((place, type) -> {
            Entry.Container container = containerOf(type, unlistedByPlace.getOrDefault(place, 0), entry, unlisted);
            if (container != null && isBinary.test(place)) {
                containers.put(place, container);
            }
        });
        return containers;
    }

    /** In place, in a count of values and those values. */
    void change(ByteBuf values) {
        int count = Wire.readCount(values);
        for (int at = 0; at < count; at++) {
            changeValue(values, containers.get(at), 0);
        }
    }

    private void changeValue(ByteBuf from, Entry.@Nullable Container container, int depth) {
        ByteBuf value = from.readSlice(Math.max(0, from.readInt()));
        if (container == null || !value.isReadable() || depth > DEEPEST) {
            return;
        }
        int count = value.readInt();
        if (container == Entry.Container.COMPOSITE) {
            while (value.isReadable()) {
                changeValue(value, changeNumber(value), depth + 1);
            }
            return;
        }
        // Its flags come before the type, and each dimension's length and lower bound after it.
        Entry.Container ofElements = changeNumber(value.skipBytes(Integer.BYTES));
        value.skipBytes(Math.clamp(2L * Integer.BYTES * count, 0, value.readableBytes()));
        while (ofElements != null && value.isReadable()) {
            changeValue(value, ofElements, depth + 1);
        }
    }

    private Entry.@Nullable Container changeNumber(ByteBuf value) {
        int before = value.readInt();
        int after = renumber.applyAsInt(before);
        value.setInt(value.readerIndex() - Integer.BYTES, after);
        return containerOf(isToServer ? after : before, isToServer ? before : after, entry, unlisted);
    }

    private static Entry.@Nullable Container containerOf(int there, int known, Entry entry, UnlistedTypes unlisted) {
        Entry.Container listed = TypeNumbers.isUsers(there) ? entry.containerOf(there) : ANONYMOUS.get(there);
        return listed == null ? unlisted.containerOf(known) : listed;
    }
}
