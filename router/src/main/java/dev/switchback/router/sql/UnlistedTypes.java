package dev.switchback.router.sql;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The types that a session has sent or registered, and that its store does not list. Most are tables' rows, of which there are too many to list for all. */
final class UnlistedTypes {
    private static final String NAME_OF = SqlFile.named("type_name.sql");
    private static final String NUMBER_OF = SqlFile.named("type_number.sql");

    /** Above those of {@link TypeNumbers}. */
    private static final int FIRST_STAND_IN = 2_100_000_000;

    // All by the client's numbers.
    private final Map<Integer, Integer> numbers = new HashMap<>(0);
    private final Map<Integer, String> names = new HashMap<>(0);
    private final Map<Integer, Entry.Container> containers = new HashMap<>(0);

    int size() {
        return numbers.size() + names.size();
    }

    void noteContainer(int number, Entry.Container container) {
        if (has(number)) {
            containers.put(number, container);
        }
    }

    /** Null unless its driver has been told what it is made of. */
    Entry.@Nullable Container containerOf(int number) {
        return containers.get(number);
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

    /** The client's number for this one of the present server's, if it has one. */
    Optional<Integer> knownAs(int there) {
        return numbers.entrySet().stream()
                .filter(each -> each.getValue() == there)
                .map(Map.Entry::getKey)
                .min(Integer::compareUnsigned);
    }

    /** @param isTaken the client knows a listed type by that number */
    int toClient(int there, boolean isTaken) {
        return knownAs(there).orElseGet(() -> {
            if (!isTaken && !has(there)) {
                return there;
            }
            int standIn = FIRST_STAND_IN + numbers.size();
            numbers.put(standIn, there);
            return standIn;
        });
    }

    /** Before the server is left. */
    void askNames(Upstream server) {
        numbers.forEach((known, there) -> {
            Answer name = server.run(NAME_OF, Integer.toUnsignedString(there));
            server.ifAllAccepted(() -> {
                if (!name.text().isEmpty()) {
                    names.put(known, name.text());
                }
            });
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
