package dev.switchback.router.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.switchback.protocol.Json;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The numbers that one role's programs were told when they asked for a type by its name. Django asks once, and keeps the answer for all
 * of its later connections. Those cannot be told from a newer process's, so each is given the first number for good. The stores keep
 * these too, for other routers and later ones.
 */
final class ToldTypes {
    private static final int MOST = 1000;

    private record Key(String program, String typeName) {}

    /** As a store has it, with the name in hex, since a session may have any encoding. */
    record Row(String program, String typeName, long number) {}

    private final Map<Key, Integer> numbers = new ConcurrentHashMap<>();

    /** Says whether that is new. */
    boolean note(String program, String typeName, int number) {
        return numbers.size() < MOST && numbers.putIfAbsent(new Key(program, typeName), number) == null;
    }

    Map<String, Integer> of(String program) {
        Map<String, Integer> own = new HashMap<>();
        numbers.forEach((key, number) -> {
            if (key.program().equals(program)) {
                own.put(key.typeName(), number);
            }
        });
        return own;
    }

    String forStore() {
        return Json.text(numbers.entrySet().stream()
                .map(each -> new Row(
                        each.getKey().program(),
                        HexFormat.of().formatHex(each.getKey().typeName().getBytes(UTF_8)),
                        Integer.toUnsignedLong(each.getValue())))
                .toList());
    }

    void takeFromStore(String rows) {
        for (Row row : Json.read(rows, Row[].class)) {
            numbers.put(new Key(row.program(), new String(HexFormat.of().parseHex(row.typeName()), UTF_8)), (int)
                    row.number());
        }
    }
}
