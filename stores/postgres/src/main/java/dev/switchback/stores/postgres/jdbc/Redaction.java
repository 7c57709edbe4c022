package dev.switchback.stores.postgres.jdbc;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** The server's words on a rejected value, without the value. {@code layout#reason_of_error} is the same in SQL. */
final class Redaction {
    /** From the first quotation mark to the last, since a value may hold some. Other languages' marks are not ASCII. */
    private static final Pattern QUOTED = Pattern.compile("(\"|[^ -~]).*(\"|[^ -~])", Pattern.DOTALL);

    /** Dates, numbers and bytes come bare, after a colon. */
    private static final Pattern BARE = Pattern.compile(": [-0-9].*", Pattern.DOTALL);

    /** Its line of the context. The server's other languages keep only the name of a procedural language as it is. */
    private static final Pattern INNERMOST_FUNCTION = Pattern.compile("(?m)^(SQL function |.*PL/\\w).*");

    private static final Pattern OUR_FUNCTION =
            Pattern.compile("(?<!\\w)(switchback(fn|old|new|ix|sql)?_[^.]*\\.|inline_code_block)");

    private Redaction() {}

    static String of(ServerErrorMessage error) {
        String state = String.valueOf(error.getSQLState());
        String message = String.valueOf(error.getMessage());
        if (isUsersOwn(error)) {
            return "a trigger or function raised SQLSTATE " + state;
        }
        // These name constraints and indexes, and keep values in the detail, which is never read.
        if (state.startsWith("23") || state.startsWith("54")) {
            return message;
        }
        // Our own words name fields. A misfit's, from functions of an earlier release, pass the server's on.
        if (isRaised(error) && !"switchback_misfit".equals(error.getConstraint())) {
            return message;
        }
        return BARE.matcher(QUOTED.matcher(message).replaceFirst("\"...\"")).replaceFirst(": ...");
    }

    /** The same error, with only its code and the function that raised it. */
    static PSQLException withoutUsersWords(ServerErrorMessage error) {
        String function = String.valueOf(error.getWhere()).lines().findFirst().orElse("");
        return new PSQLException(new ServerErrorMessage(String.join(
                "\0", "SERROR", "C" + error.getSQLState(), "M" + of(error), "W" + function, "R" + error.getRoutine())));
    }

    /** Whether the message is that of a RAISE in the user's code, which may say anything. */
    static boolean isUsersOwn(ServerErrorMessage error) {
        return isRaised(error) && aroseInUsersFunction(error);
    }

    private static boolean isRaised(ServerErrorMessage error) {
        return String.valueOf(error.getRoutine()).matches("exec_stmt_(raise|assert)");
    }

    static boolean aroseInUsersFunction(ServerErrorMessage error) {
        Matcher function = INNERMOST_FUNCTION.matcher(String.valueOf(error.getWhere()));
        return function.find()
                && !OUR_FUNCTION.matcher(beforeArguments(function.group())).find();
    }

    /** A function of the user's may take one of our types. */
    private static String beforeArguments(String line) {
        return line.replaceFirst("\\(.*", "");
    }
}
