package dev.switchback.stores.postgres.sql;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.api.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Collects all that is wrong with a dataset or a plan, so that its author hears of it at once. */
public final class Refusals {
    private final List<Blocker> blockers = new ArrayList<>();

    /** Blames the user's SQL, unless the failure was the connection's or a lock's. */
    public static RuntimeException ofSql(String what, StoreException failure) {
        return failure.kind() == StoreException.Kind.FAILED || failure.kind() == StoreException.Kind.REJECTED
                ? ProblemException.refused("bad_sql", what + ": " + failure.getMessage(), "correct the plan")
                : failure;
    }

    public static ProblemException reworded(ProblemException refusal, UnaryOperator<String> wording) {
        return new ProblemException(Problem.refused(refusal.problem().blockers().stream()
                .map(each -> new Blocker(each.code(), wording.apply(each.message()), each.keys(), each.next()))
                .toList()));
    }

    /** Its advice too. */
    public static ProblemException rewordedWhole(ProblemException refusal, UnaryOperator<String> wording) {
        return new ProblemException(Problem.refused(reworded(refusal, wording).problem().blockers().stream()
                .map(each -> new Blocker(each.code(), each.message(), each.keys(), wording.apply(each.next())))
                .toList()));
    }

    public void add(String code, String message, String next) {
        blockers.add(Blocker.of(code, message, next));
    }

    public void throwIfAny() {
        throwIfAny(blockers);
    }

    /** If there are any, it adds those of a check that would otherwise come later. */
    public void throwIfAnyWith(Runnable later) {
        if (!blockers.isEmpty()) {
            try {
                later.run();
            } catch (ProblemException more) {
                List<String> advised = blockers.stream().map(Blocker::next).toList();
                more.problem().blockers().stream()
                        .filter(each -> !advised.contains(each.next()))
                        .forEach(blockers::add);
            }
        }
        throwIfAny();
    }

    public static void throwIfAny(List<Blocker> blockers) {
        if (!blockers.isEmpty()) {
            throw new ProblemException(Problem.refused(List.copyOf(blockers)));
        }
    }
}
