package dev.switchback.router.port;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.routing.DatabaseName;
import dev.switchback.protocol.routing.TypeNumbering;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What a store's {@code type_numbers} gave, which all of a dataset's sessions there share.
 *
 * @param numberings the earliest first
 */
record StoredNumberings(String digest, List<Scoped> numberings) {
    record Scoped(Predicate<DatabaseName> isFor, TypeNumbering numbering) {}

    static StoredNumberings read(String digest, String json) {
        return new StoredNumberings(
                digest,
                Stream.of(Json.read(json, TypeNumbering.Stored[].class))
                        .map(each -> new Scoped(each::isFor, new TypeNumbering(each.numbers())))
                        .toList());
    }

    /** A name that no earlier shard could serve by itself has had no clients before. */
    TypeNumbering of(DatabaseName name) {
        return numberings.stream()
                .filter(each -> each.isFor().test(name))
                .findFirst()
                .map(Scoped::numbering)
                .orElse(TypeNumbering.OWN);
    }
}
