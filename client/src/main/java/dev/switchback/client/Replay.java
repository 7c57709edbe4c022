package dev.switchback.client;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The settings, parameters and batch that a statement has been given, so that another can be given the same. */
final class Replay {
    private final Map<String, Call> settings = new LinkedHashMap<>();
    private final Map<Object, Call> parameters = new HashMap<>();
    private final Map<Object, Call> outParameters = new HashMap<>();
    private final List<Call> batch = new ArrayList<>();

    // What could not be given to the current statement: streams are read once, and other objects may have changed.
    private final Set<Object> lostParameters = new HashSet<>();
    private boolean lostBatch;

    /** For a call that the statement has accepted. */
    void note(Call call) {
        String name = call.name();
        if (name.equals("clearParameters")) {
            parameters.clear();
            lostParameters.clear();
        } else if (name.equals("clearBatch")) {
            clearBatch();
        } else if (name.equals("addBatch")) {
            lostBatch |= !lostParameters.isEmpty();
            batch.addAll(parameters.values());
            batch.add(call);
        } else if (name.equals("registerOutParameter")) {
            outParameters.put(call.arguments().get(0), call);
        } else if (name.startsWith("set") || name.equals("closeOnCompletion")) {
            if (call.method().getDeclaringClass() == Statement.class) {
                settings.put(name, call);
            } else {
                lostParameters.remove(call.arguments().get(0));
                parameters.put(
                        call.arguments().get(0),
                        new Call(
                                call.method(),
                                call.arguments().stream().map(Snapshots::of).toList()));
            }
        }
    }

    @Nullable
    Object parameter(int number) {
        Call setter = parameters.get(number);
        return setter == null ? null : setter.arguments().get(1);
    }

    void clearBatch() {
        batch.clear();
        lostBatch = false;
    }

    void requireNothingLost(boolean forBatch) throws SQLException {
        if (forBatch ? lostBatch : !lostParameters.isEmpty()) {
            throw SqlFailures.runAgain("the statement was prepared anew, and needs its parameters set again", null);
        }
    }

    void onto(Statement statement) throws SQLException {
        if (!batch.stream().allMatch(Replay::isIntact)) {
            batch.clear();
            lostBatch = true;
        }
        parameters.forEach((parameter, call) -> {
            if (!isIntact(call)) {
                lostParameters.add(parameter);
            }
        });
        parameters.keySet().removeAll(lostParameters);
        make(settings.values(), statement);
        make(outParameters.values(), statement);
        make(batch, statement);
        if (statement instanceof PreparedStatement prepared) {
            // With the parameters, the driver forgets which ones are for output.
            prepared.clearParameters();
            make(outParameters.values(), statement);
        }
        make(parameters.values(), statement);
    }

    private static void make(Collection<Call> calls, Statement statement) throws SQLException {
        for (Call call : calls) {
            call.on(statement);
        }
    }

    private static boolean isIntact(Call call) {
        return call.arguments().stream().allMatch(Snapshots::isIntact);
    }
}
