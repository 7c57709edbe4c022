package dev.switchback.stores.postgres.model;

import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.Table;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A constraint that a move's old store enforces until contract, because records reach the new one in any order, or break it already.
 *
 * @param table as SQL spells it, as is the name
 */
public record LateRule(String table, String name, String definition, String statement) {
    /** The rest of a statement that the server has printed. */
    public static final String TO_ITS_END = " (?:[^;'\"]++|'[^']*+'|\"[^\"]*+\")*+;";

    private static final String NAME = "(?:\"[^\"]*+\"|[^\\s\"])++";
    private static final Pattern STATEMENT =
            Pattern.compile("(?m)^ALTER TABLE (%1$s) ADD CONSTRAINT (%1$s)(%2$s)".formatted(NAME, TO_ITS_END));
    private static final Pattern KEY =
            Pattern.compile(" FOREIGN KEY (?:\"[^\"]*+\"|[^\")])++\\) REFERENCES ((?:\"[^\"]*+\"|[^\"(])++)");
    private static final Pattern CHECK = Pattern.compile("(?s) CHECK (\\(.*\\))[^)]*");
    private static final Pattern NOT_NULL = Pattern.compile("(?s) NOT NULL (%s) .*".formatted(NAME));

    public static List<LateRule> of(MoveSchema transplant) {
        return in(transplant.atContract());
    }

    public static List<LateRule> in(String statements) {
        return STATEMENT.matcher(statements).results().map(LateRule::of).toList();
    }

    private static LateRule of(MatchResult found) {
        return new LateRule(found.group(1), found.group(2), found.group(3), found.group());
    }

    /** Takes its name as the catalog spells it. */
    public boolean is(String ofTable, String named) {
        return table.equals(ofTable) && Table.spelled(name).equals(named);
    }

    /** One that is NOT ENFORCED neither checks nor acts. */
    public boolean isEnforced() {
        return !SqlText.keywordsOnly(definition).contains(" NOT ENFORCED");
    }

    /** The table that a foreign key refers to. */
    public Optional<String> parent() {
        Matcher key = KEY.matcher(definition);
        return key.lookingAt() ? Optional.of(key.group(1)) : Optional.empty();
    }

    /** Empty for a foreign key. */
    public Optional<String> condition() {
        Matcher notNull = NOT_NULL.matcher(definition);
        if (notNull.matches()) {
            // IS NOT NULL would also judge a composite's fields.
            return Optional.of("(num_nulls(" + notNull.group(1) + ") = 0)");
        }
        Matcher check = CHECK.matcher(definition);
        return check.matches() ? Optional.of(check.group(1)) : Optional.empty();
    }
}
