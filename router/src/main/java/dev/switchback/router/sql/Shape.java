package dev.switchback.router.sql;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Part;
import dev.switchback.pgwire.Wire;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** What a prepared statement takes and gives, as one server described it. */
final class Shape {
    private static final int BYTES_PER_PARAMETER = 24;
    private static final int BYTES_PER_COLUMN = 80;

    // What a RowDescription has of a column before its type, and on each side of its modifier.
    private static final int ORIGIN_BYTES = 6;
    private static final int LENGTH_BYTES = 2;
    private static final int FORMAT_BYTES = 2;

    private record Column(String name, int type, int modifier) {}

    private final Map<Integer, String> typeNames;
    private final List<Integer> parameterTypes = new ArrayList<>(0);
    private final List<Column> columns = new ArrayList<>(0);

    Shape(Map<Integer, String> typeNames) {
        this.typeNames = typeNames;
    }

    void take(Part description) {
        ByteBuf body = description.body();
        for (int left = Wire.readCount(body); left > 0; left--) {
            if (description.type() == Backend.PARAMETER_DESCRIPTION) {
                parameterTypes.add(body.readInt());
            } else {
                columns.add(new Column(
                        Wire.readText(body),
                        body.skipBytes(ORIGIN_BYTES).readInt(),
                        body.skipBytes(LENGTH_BYTES).readInt()));
                body.skipBytes(FORMAT_BYTES);
            }
        }
    }

    int heldBytes() {
        return parameterTypes.size() * BYTES_PER_PARAMETER + columns.size() * BYTES_PER_COLUMN;
    }

    /** In another server's numbers. A type that cannot be found there stays as it was declared, if it was. */
    List<Integer> parameterTypesAt(Map<Integer, String> namesThere, List<Integer> declared) {
        return IntStream.range(0, parameterTypes.size())
                .mapToObj(at -> numberAt(namesThere, parameterTypes.get(at))
                        .orElse(at < declared.size() ? declared.get(at) : 0))
                .toList();
    }

    private Optional<Integer> numberAt(Map<Integer, String> namesThere, int type) {
        if (!TypeNumbers.isUsers(type)) {
            return Optional.of(type);
        }
        return Optional.ofNullable(typeNames.get(type))
                .flatMap(name ->
                        name.equals(namesThere.get(type)) ? Optional.of(type) : TypeNumbers.numberIn(namesThere, name));
    }

    /** By what PostgreSQL keeps or compares when it plans a statement again. */
    boolean isSameAs(Shape other) {
        return columns.size() == other.columns.size()
                && parameterTypes.size() == other.parameterTypes.size()
                && IntStream.range(0, columns.size()).allMatch(at -> hasSameColumn(at, other))
                && IntStream.range(0, parameterTypes.size())
                        .allMatch(at -> isSameType(parameterTypes.get(at), other, other.parameterTypes.get(at)));
    }

    private boolean hasSameColumn(int at, Shape other) {
        Column mine = columns.get(at);
        Column theirs = other.columns.get(at);
        return mine.name().equals(theirs.name())
                && mine.modifier() == theirs.modifier()
                && isSameType(mine.type(), other, theirs.type());
    }

    private boolean isSameType(int mine, Shape other, int theirs) {
        if (!TypeNumbers.isUsers(mine) || !TypeNumbers.isUsers(theirs)) {
            return mine == theirs;
        }
        // A type that was made after the last session entered its store has no name here.
        String name = typeNames.get(mine);
        return name == null || name.equals(other.typeNames.getOrDefault(theirs, name));
    }
}
