package dev.switchback.lab.check;

import dev.switchback.lab.check.Violation.Promise;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.PackedVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** P4 on the data path: once a request has been served at an epoch, that slice serves none at an older one. */
final class Fencing {
    private Fencing() {}

    /** Takes the successful exchanges of one slice. */
    static List<Violation> check(List<Exchange> served) {
        List<Violation> violations = new ArrayList<>();
        NavigableMap<Long, Exchange> firstDoneAt = new TreeMap<>();
        for (Exchange exchange : served) {
            firstDoneAt.merge((long) exchange.epoch(), exchange, (a, b) -> a.done() <= b.done() ? a : b);
        }
        for (Exchange exchange : served) {
            // A write's version says what the store did, whatever the router put in the header.
            long epoch = exchange.isWrite()
                    ? Math.min(exchange.epoch(), PackedVersions.epoch(exchange.version()))
                    : exchange.epoch();
            Exchange peer = Objects.requireNonNull(firstDoneAt.get((long) exchange.epoch()));
            if (exchange.epoch() == 0 || exchange.layout() == null) {
                violations.add(Violation.ofKey(Promise.P4, exchange.key(), exchange + " names no epoch or no layout"));
            } else if (!exchange.layout().equals(peer.layout())) {
                violations.add(Violation.ofKey(
                        Promise.P4, exchange.key(), exchange + " and " + peer + " name two authorities for one epoch"));
            }
            firstDoneAt.tailMap(epoch, false).values().stream()
                    .filter(newer -> newer.done() < exchange.sent())
                    .findFirst()
                    .ifPresent(newer -> violations.add(Violation.ofKey(
                            Promise.P4, exchange.key(), exchange + " began after its slice had answered " + newer)));
        }
        return violations;
    }
}
