package dev.switchback.router.sql;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Part;
import dev.switchback.pgwire.Wire;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** What a prepared statement takes and gives, as one server described it. */
final class Shape {
    private static final int BYTES_PER_TYPE = 24;
    private static final int DIGEST_BYTES = 48;

    // What a RowDescription has of a column on each side of its modifier.
    private static final int LENGTH_BYTES = 2;
    private static final int FORMAT_BYTES = 2;

    private final Map<Integer, String> typeNames;
    private final List<Integer> parameterTypes = new ArrayList<>(0);
    /** These have other numbers on another server, so the digest has only their places. Anonymous records may hold such. */
    private final List<Integer> usersColumnTypes = new ArrayList<>(0);

    private final List<Integer> usersColumnPlaces = new ArrayList<>(0);
    private final TypeNumbers types;

    // The client's numbers of the types that no store lists, by their places.
    private final Map<Integer, Integer> unlistedParameters = new HashMap<>(0);
    private final Map<Integer, Integer> unlistedColumns = new HashMap<>(0);

    private long[] origins = {};
    private byte[] columnsDigest = {};

    Shape(TypeNumbers types) {
        this.typeNames = types.names();
        this.types = types;
    }

    /** Where its columns come from, as the client is shown that. None unless {@link TableNumbers#areWatched}. */
    List<TableNumbers.Column> origins() {
        return Arrays.stream(origins)
                .mapToObj(origin -> new TableNumbers.Column((int) (origin >> Integer.SIZE), (short) origin))
                .toList();
    }

    void take(Part description) {
        ByteBuf body = description.body();
        if (description.type() == Backend.PARAMETER_DESCRIPTION) {
            for (int left = Wire.readCount(body); left > 0; left--) {
                int type = body.readInt();
                noteIfUnlisted(unlistedParameters, parameterTypes.size(), type);
                parameterTypes.add(type);
            }
        } else {
            takeColumns(body);
        }
    }

    private void takeColumns(ByteBuf body) {
        TableNumbers tables = types.tables();
        MessageDigest digest = newDigest();
        int count = Wire.readCount(body);
        origins = tables.areWatched() ? new long[count] : origins;
        for (int place = 0; place < count; place++) {
            int start = body.readerIndex();
            digest.update(body.nioBuffer(start, Wire.skipText(body).readerIndex() - start));
            long origin = (long) tables.toClient(body.readInt()) << Integer.SIZE | body.readUnsignedShort();
            if (tables.areWatched()) {
                origins[place] = origin;
            }
            int type = body.readInt();
            int modifier = body.skipBytes(LENGTH_BYTES).readInt();
            body.skipBytes(FORMAT_BYTES);
            noteIfUnlisted(unlistedColumns, place, type);
            boolean isUsers = TypeNumbers.isUsers(type);
            if (isUsers || NumbersInValues.ANONYMOUS.containsKey(type)) {
                usersColumnTypes.add(type);
                usersColumnPlaces.add(place);
            }
            digest.update(ByteBuffer.allocate(2 * Integer.BYTES)
                    .putInt(isUsers ? 0 : type)
                    .putInt(modifier)
                    .flip());
        }
        columnsDigest = digest.digest();
    }

    private void noteIfUnlisted(Map<Integer, Integer> byPlace, int place, int type) {
        if (TypeNumbers.isUsers(type) && !typeNames.containsKey(type)) {
            byPlace.put(place, types.toClient(type));
        }
    }

    Map<Integer, Integer> unlistedParameters() {
        return unlistedParameters;
    }

    Map<Integer, Integer> unlistedColumns() {
        return unlistedColumns;
    }

    private static MessageDigest newDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException required) {
            throw new AssertionError("every Java has SHA-256", required);
        }
    }

    int heldBytes() {
        return DIGEST_BYTES
                + (parameterTypes.size()
                                + usersColumnTypes.size()
                                + 2 * (unlistedParameters.size() + unlistedColumns.size()))
                        * BYTES_PER_TYPE
                + origins.length * Long.BYTES;
    }

    /** In another server's numbers. A type that cannot be found there stays as it was declared, if it was. */
    List<Integer> parameterTypesAt(Map<Integer, String> namesThere, List<Integer> declared) {
        return IntStream.range(0, parameterTypes.size())
                .mapToObj(at -> numberAt(namesThere, parameterTypes.get(at))
                        .orElse(at < declared.size() ? declared.get(at) : 0))
                .toList();
    }

    /** Whether it has any of the user's types, under another store's numbers. */
    boolean hasTypesFromElsewhere(Map<Integer, String> namesHere) {
        return (!usersColumnTypes.isEmpty() || parameterTypes.stream().anyMatch(TypeNumbers::isUsers))
                && !typeNames.equals(namesHere);
    }

    /** The user's types among its columns, by their places, in another server's numbers. */
    Map<Integer, Integer> columnTypesAt(Map<Integer, String> namesThere) {
        Map<Integer, Integer> there = new HashMap<>();
        for (int at = 0; at < usersColumnTypes.size(); at++) {
            there.put(
                    usersColumnPlaces.get(at),
                    numberAt(namesThere, usersColumnTypes.get(at)).orElse(0));
        }
        return there;
    }

    int ownNumberOf(Map<Integer, String> namesThere, int type) {
        return Optional.ofNullable(namesThere.get(type))
                .filter(name -> !name.equals(typeNames.get(type)))
                .flatMap(name -> TypeNumbers.numberIn(typeNames, name))
                .orElse(type);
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
        return Arrays.equals(columnsDigest, other.columnsDigest)
                && areSameTypes(usersColumnTypes, other, other.usersColumnTypes)
                && areSameTypes(parameterTypes, other, other.parameterTypes);
    }

    private boolean areSameTypes(List<Integer> mine, Shape other, List<Integer> theirs) {
        return mine.size() == theirs.size()
                && IntStream.range(0, mine.size()).allMatch(at -> isSameType(mine.get(at), other, theirs.get(at)));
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
