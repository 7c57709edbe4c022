package dev.switchback.cli.files;

import dev.switchback.protocol.spec.Naming;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.snakeyaml.engine.v2.common.ScalarStyle;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;

/**
 * One node of a file. Scalars are taken as the text that was typed, so a column named {@code no} or {@code 007} keeps
 * its name.
 *
 * @param path the fields that lead here, such as {@code to.keep}
 */
record YamlValue(YamlFile file, Node node, String path) {
    private static final Set<String> NULLS = Set.of("", "~", "null", "Null", "NULL");
    private static final Pattern JSON_OPERATOR = Pattern.compile("\\h+#(?:>|- *')");
    private static final Pattern COMMENT_BEFORE_MORE = Pattern.compile("(?:^|\\s)--\\s");

    /** A mapping's key and its value. */
    record Entry(YamlValue key, YamlValue value) {}

    InvalidFileException error(String cause) {
        return file.error(node.getStartMark(), (path.isEmpty() ? "" : path + ": ") + cause);
    }

    boolean isEmpty() {
        return node instanceof ScalarNode scalar
                && (scalar.getValue().isBlank() || (scalar.isPlain() && NULLS.contains(scalar.getValue())));
    }

    boolean isMapping() {
        return node instanceof MappingNode;
    }

    String text() {
        if (!(node instanceof ScalarNode scalar) || isEmpty()) {
            throw error("expected a single value, found " + kind());
        }
        return scalar.getValue().strip();
    }

    String name(Naming naming, String kind) {
        naming.objection(kind, text()).ifPresent(objection -> {
            throw error(objection);
        });
        return text();
    }

    /** The text, read by a parser that explains a refusal in an {@link IllegalArgumentException}. */
    <T> T parsed(Function<String, T> parser) {
        try {
            return parser.apply(text());
        } catch (IllegalArgumentException refused) {
            throw error(String.valueOf(refused.getMessage()));
        }
    }

    /** Which of the words this is, in any letter case. */
    String oneOf(List<String> words) {
        String typed = text();
        return Spelling.same(typed, words)
                .orElseThrow(() -> error("unknown value '" + typed + "'; " + Spelling.advice(typed, words)));
    }

    /** A list's items. A single value is a list of one. */
    List<YamlValue> items() {
        return switch (node) {
            case SequenceNode list ->
                list.getValue().stream()
                        .map(item -> new YamlValue(file, item, path))
                        .toList();
            case ScalarNode _ -> List.of(this);
            default -> throw error("expected a list, found " + kind());
        };
    }

    /** A list of different names. {@code a, b} without brackets is two, unless it uses SQL's quotes. */
    List<String> names() {
        List<String> names = node instanceof ScalarNode scalar && scalar.isPlain() && !text().contains("\"")
                ? Stream.of(text().split(","))
                        .map(String::strip)
                        .filter(name -> !name.isEmpty())
                        .toList()
                : items().stream().map(YamlValue::text).toList();
        Set<String> seen = new HashSet<>();
        for (String name : names) {
            if (!seen.add(name)) {
                throw error("'" + name + "' is listed twice");
            }
        }
        return names;
    }

    /** A mapping's entries, in the file's order. */
    List<Entry> entries() {
        if (!(node instanceof MappingNode mapping)) {
            throw error("expected 'name: value' entries, found " + kind());
        }
        List<Entry> entries = new ArrayList<>();
        Set<String> seen = new HashSet<>();
        for (NodeTuple tuple : mapping.getValue()) {
            YamlValue key = new YamlValue(file, tuple.getKeyNode(), path);
            if (!seen.add(key.text())) {
                throw key.error("'" + key.text() + "' is given twice");
            }
            String valuePath = path.isEmpty() ? key.text() : path + "." + key.text();
            entries.add(new Entry(key, new YamlValue(file, tuple.getValueNode(), valuePath)));
        }
        return entries;
    }

    boolean has(String field) {
        return entries().stream().anyMatch(entry -> entry.key().text().equalsIgnoreCase(field));
    }

    /** A mapping that may have only these fields. */
    Fields fields(String... known) {
        return new Fields(this, List.of(known));
    }

    /** SQL, refused where YAML would silently have made it into other SQL than was typed. */
    String sql() {
        String sql = text();
        ScalarNode scalar = (ScalarNode) node;
        if (scalar.isPlain() && JSON_OPERATOR.matcher(file.after(node)).lookingAt()) {
            throw error("YAML takes the SQL from ' #' onwards for a comment; put the SQL in a '|' block");
        }
        if (scalar.getScalarStyle() != ScalarStyle.LITERAL && foldsAComment()) {
            throw error("YAML joins these lines, so '--' would hide the SQL after it; put the SQL in a '|' block");
        }
        FileSql.firstTypography(sql).ifPresent(at -> {
            char found = sql.charAt(at);
            throw file.errorAt(
                    node,
                    found,
                    sql.chars().limit(at).filter(each -> each == found).count(),
                    "%s: a %s, as in text copied from a web page; type a plain one in its place"
                            .formatted(path, Character.getName(found).toLowerCase(Locale.ROOT)));
        });
        return sql;
    }

    /** SQL that will stand inside other SQL, and so must not end in a semicolon. */
    String query() {
        String query = FileSql.withoutEnding(sql());
        if (query.isEmpty()) {
            throw error("holds no query");
        }
        return query;
    }

    private boolean foldsAComment() {
        List<String> lines = file.typed(node).strip().lines().toList();
        return lines.subList(0, lines.size() - 1).stream()
                .anyMatch(line -> COMMENT_BEFORE_MORE.matcher(line).find());
    }

    private String kind() {
        return switch (node) {
            case MappingNode _ -> "'name: value' entries";
            case SequenceNode _ -> "a list";
            default -> isEmpty() ? "nothing" : "a single value";
        };
    }
}
