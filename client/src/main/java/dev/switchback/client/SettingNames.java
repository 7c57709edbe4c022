package dev.switchback.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The names in a statement's calls of {@code set_config} that may outlast the transaction.
 * The server lists no custom settings, so one can be read back only by its name.
 *
 * @param spelled those that are literals
 * @param parameters the numbers of those that give a name
 * @param unknowable some name is an expression, whose value only the server sees
 */
record SettingNames(List<String> spelled, List<Integer> parameters, boolean unknowable) {
    static final SettingNames NONE = new SettingNames(List.of(), List.of(), false);

    private static final int LONGEST_CALL = 200;
    private static final Set<String> FUNCTION = Set.of("set_config", "\"set_config\"");
    private static final Pattern MENTION = Pattern.compile("(?i)set_config");
    private static final Pattern PLAIN_NAME = Pattern.compile("(\\?|'[^']*+')( : : \\w++)?");
    private static final Pattern LOCAL = Pattern.compile("(true|'t'|'true')( : : \\w++)?");

    static SettingNames in(String sql) {
        if (!MENTION.matcher(sql).find()) {
            return NONE;
        }
        List<String> words = SqlText.words(sql, Integer.MAX_VALUE);
        List<String> spelled = new ArrayList<>();
        List<Integer> parameters = new ArrayList<>();
        boolean unknowable = false;
        for (int at = 0; at + 1 < words.size(); at++) {
            if (!FUNCTION.contains(words.get(at)) || !words.get(at + 1).equals("(")) {
                continue;
            }
            List<String> arguments = arguments(words.subList(at + 2, words.size()));
            if (isLocal(arguments)) {
                continue;
            }
            if (!PLAIN_NAME.matcher(arguments.get(0)).matches()) {
                unknowable = true;
            } else if (arguments.get(0).startsWith("?")) {
                parameters.add(Collections.frequency(words.subList(0, at), "?") + 1);
            } else {
                spelled.add(arguments.get(0).split("'", -1)[1]);
            }
        }
        return new SettingNames(spelled, parameters, unknowable);
    }

    /** Whether the call with whose arguments this SQL begins lasts only for the transaction. */
    static boolean isLocal(String fromArguments) {
        return isLocal(arguments(SqlText.words(fromArguments, LONGEST_CALL)));
    }

    private static boolean isLocal(List<String> arguments) {
        return arguments.size() == 3 && LOCAL.matcher(arguments.get(2)).matches();
    }

    Effects given(IntFunction<@Nullable Object> values) {
        Effects effects = unknowable ? Effects.of(Effects.Kind.UNTRACEABLE) : Effects.on(spelled);
        for (int parameter : parameters) {
            effects = effects.and(
                    values.apply(parameter) instanceof String name
                            ? Effects.on(name.toLowerCase(Locale.ROOT))
                            : Effects.of(Effects.Kind.UNTRACEABLE));
        }
        return effects;
    }

    /** Of the call whose opening parenthesis comes just before these words. */
    private static List<String> arguments(List<String> words) {
        List<String> arguments = new ArrayList<>();
        int from = 0;
        int at = 0;
        for (int depth = 0; at < words.size() && (depth > 0 || !words.get(at).equals(")")); at++) {
            String word = words.get(at);
            if (word.equals("(") || word.equals("[")) {
                depth++;
            } else if (word.equals(")") || word.equals("]")) {
                depth--;
            } else if (depth == 0 && word.equals(",")) {
                arguments.add(String.join(" ", words.subList(from, at)));
                from = at + 1;
            }
        }
        arguments.add(String.join(" ", words.subList(from, at)));
        return arguments;
    }
}
