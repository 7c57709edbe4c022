package dev.switchback.router.sql;

import java.util.HashMap;
import java.util.Map;

/** The types that a session has sent, and that its store does not list. Most are tables' rows, of which there are too many to list for all. */
final class UnlistedTypes {
    private static final String NAME_OF = SqlFile.named("type_name.sql");
    private static final String NUMBER_OF = SqlFile.named("type_number.sql");

    // Both by the client's numbers.
    private final Map<Integer, Integer> numbers = new HashMap<>(0);
    private final Map<Integer, String> names = new HashMap<>(0);

    int size() {
        return numbers.size() + names.size();
    }

    boolean has(int number) {
        return numbers.containsKey(number);
    }

    boolean hasMoved(int number) {
        return numbers.getOrDefault(number, number) != number;
    }

    int toServer(int number) {
        return numbers.computeIfAbsent(number, _ -> number);
    }

    /** Before the server is left. */
    void askNames(Upstream server) {
        numbers.forEach((known, there) -> {
            Answer name = server.run(NAME_OF, Integer.toUnsignedString(there));
            server.ifAllAccepted(() -> names.put(known, name.text()));
        });
    }

    void askNumbers(Upstream next) {
        names.forEach((known, name) -> {
            Answer there = next.run(NUMBER_OF, name);
            next.ifAllAccepted(
                    () -> numbers.put(known, there.text().isEmpty() ? known : Integer.parseUnsignedInt(there.text())));
        });
    }
}
