package dev.switchback.lab.check;

import dev.switchback.lab.check.Violation.Promise;
import dev.switchback.lab.history.WalletCall;
import dev.switchback.lab.history.WalletCall.Outcome;
import dev.switchback.lab.history.WalletCall.Wallet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Holds the transactions on the port against P1 to P3. Writes only append to logs, so a wallet's last log is its whole
 * history, and whatever a client saw must be a beginning of it.
 */
public final class WalletChecker {
    private record Sight(WalletCall call, List<Integer> log) {}

    private final Map<Integer, WalletCall> writes = new HashMap<>();
    private final Map<Long, List<Sight>> sights = new HashMap<>();

    /** The first of each kind for each wallet, since all later calls would repeat it. */
    private final Map<List<Object>, Violation> violations = new LinkedHashMap<>();

    private WalletChecker(List<WalletCall> calls) {
        for (WalletCall call : calls) {
            writes.put(call.ticket(), call);
            for (Wallet wallet : call.seen()) {
                sights.computeIfAbsent(wallet.id(), _ -> new ArrayList<>()).add(new Sight(call, wallet.log()));
            }
        }
    }

    /**
     * Gives every broken promise.
     *
     * @param readings of the stores. Each owes the writes that were acknowledged before it was sent.
     * @param last of the store that holds the dataset, once the load has ended
     */
    public static List<Violation> check(List<WalletCall> calls, List<WalletCall> readings, WalletCall last) {
        WalletChecker checker = new WalletChecker(calls);
        Stream.of(calls, readings, List.of(last)).flatMap(List::stream).forEach(checker::checkByItself);
        readings.forEach(reading -> checker.checkHolds(reading, false));
        checker.checkHolds(last, true);
        checker.sights.forEach(checker::checkRealTime);
        return List.copyOf(checker.violations.values());
    }

    private void checkByItself(WalletCall call) {
        Map<Long, Set<Integer>> logs =
                call.seen().stream().collect(Collectors.toMap(Wallet::id, wallet -> Set.copyOf(wallet.log())));
        for (Wallet wallet : call.seen()) {
            if (!wallet.sound()
                    || Set.copyOf(wallet.log()).size() < wallet.log().size()) {
                report(Promise.P1, wallet.id(), "has a ticket twice, or rows that do not follow from its log", call);
            }
            if (call.ticket() != 0
                    && wallet.log().indexOf(call.ticket()) != wallet.log().size() - 1) {
                report(Promise.P1, wallet.id(), "does not end with the writer's own ticket", call);
            }
            for (int ticket : wallet.log()) {
                WalletCall write = writes.get(ticket);
                if (write == null
                        || write.outcome() == Outcome.NO_EFFECT
                        || !write.paid().contains(wallet.id())) {
                    report(Promise.P1, wallet.id(), "shows a write that had no effect", write + " in " + call);
                } else if (!write.paid().stream()
                        .allMatch(other ->
                                logs.getOrDefault(other, Set.of(ticket)).contains(ticket))) {
                    report(Promise.P1, wallet.id(), "shows a part of a transaction", write + " in " + call);
                }
            }
        }
    }

    /** The last reading also owes all that was read. An earlier one may be of a mirror, which a read does not need. */
    private void checkHolds(WalletCall reading, boolean isLast) {
        Map<Long, List<Integer>> held = reading.seen().stream().collect(Collectors.toMap(Wallet::id, Wallet::log));
        sights.forEach((wallet, ofWallet) -> {
            List<Integer> log = held.getOrDefault(wallet, List.of());
            for (Sight sight : ofWallet) {
                boolean isWrite = sight.call().isAcknowledgedWrite();
                boolean owed = isLast || (isWrite && sight.call().done() < reading.sent());
                if (owed
                        && (sight.log().size() > log.size()
                                || !log.subList(0, sight.log().size()).equals(sight.log()))) {
                    report(
                            isWrite ? Promise.P1 : Promise.P3,
                            wallet,
                            isWrite ? "lacks what a write left" : "lacks what a read saw",
                            sight.call() + " in " + reading);
                }
            }
        });
    }

    private void checkRealTime(long wallet, List<Sight> ofWallet) {
        List<Sight> byEnd = ofWallet.stream()
                .sorted(Comparator.comparingLong(sight -> sight.call().done()))
                .toList();
        Sight longest = new Sight(byEnd.getFirst().call(), List.of());
        int ended = 0;
        for (Sight sight : ofWallet.stream()
                .sorted(Comparator.comparingLong(each -> each.call().sent()))
                .toList()) {
            for (; byEnd.get(ended).call().done() < sight.call().sent(); ended++) {
                longest = byEnd.get(ended).log().size() > longest.log().size() ? byEnd.get(ended) : longest;
            }
            if (sight.log().size() - (sight.call().ticket() == 0 ? 0 : 1)
                    < longest.log().size()) {
                report(
                        longest.call().isAcknowledgedWrite() ? Promise.P2 : Promise.P3,
                        wallet,
                        "went back in time",
                        sight.call() + " after " + longest.call());
            }
        }
    }

    private void report(Promise promise, long wallet, String what, Object evidence) {
        violations.putIfAbsent(
                List.of(wallet, what), new Violation(promise, "wallet " + wallet + " " + what + ": " + evidence));
    }
}
