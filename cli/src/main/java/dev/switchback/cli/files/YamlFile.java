package dev.switchback.cli.files;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.YamlUnicodeReader;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.api.lowlevel.Parse;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.ReaderException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.Node;

/** One YAML file's text, and the way from it to a tree whose nodes know their place. */
final class YamlFile {
    static final int MAX_BYTES = 1 << 20;
    static final int MAX_DEPTH = 64;
    static final int MAX_ALIASES = 50;

    private static final int LOOK_AHEAD = 80;
    private static final Pattern FIELD_WITH_FALSE_SPACE = Pattern.compile(" *+(?:\\w++:\\xA0|\\xA0(?=\\h*+\\w++:))");

    private final Path path;
    private final String text;
    /** The library counts in these. */
    private final int[] codePoints;

    private YamlFile(Path path, String text) {
        this.path = path;
        this.text = text;
        this.codePoints = text.codePoints().toArray();
    }

    /** The file's one document. */
    static YamlValue read(Path path) {
        return parse(path, contents(path));
    }

    static YamlValue parse(Path path, String text) {
        YamlFile file = new YamlFile(path, text);
        try {
            return file.document();
        } catch (MarkedYamlEngineException malformed) {
            throw file.syntaxError(malformed);
        } catch (ReaderException unprintable) {
            throw new InvalidFileException(
                    path,
                    "is not text: character %d is U+%04X; save it as UTF-8"
                            .formatted(unprintable.getPosition() + 1, unprintable.getCodePoint()));
        } catch (YamlEngineException malformed) {
            throw new InvalidFileException(path, "is not valid YAML: " + malformed.getMessage());
        }
    }

    InvalidFileException error(Optional<Mark> at, String cause) {
        return at.map(mark -> new InvalidFileException(path, mark.getLine() + 1, mark.getColumn() + 1, cause))
                .orElseGet(() -> new InvalidFileException(path, cause));
    }

    /** At a character of the node's text, which has that many like it before it. */
    InvalidFileException errorAt(Node node, char character, long earlier, String cause) {
        int start = index(node.getStartMark());
        int at = IntStream.range(start, index(node.getEndMark()))
                .filter(each -> codePoints[each] == character)
                .skip(earlier)
                .findFirst()
                .orElse(start);
        List<String> lines = new String(codePoints, 0, at + 1).lines().toList();
        return new InvalidFileException(
                path, lines.size(), (int) lines.getLast().codePoints().count(), cause);
    }

    /** The node as it was typed, before YAML folded its lines. */
    String typed(Node node) {
        int start = index(node.getStartMark());
        return new String(codePoints, start, index(node.getEndMark()) - start);
    }

    /** The start of what follows the node. */
    String after(Node node) {
        int end = index(node.getEndMark());
        return new String(codePoints, end, Math.min(LOOK_AHEAD, codePoints.length - end));
    }

    private static int index(Optional<Mark> mark) {
        return mark.orElseThrow().getIndex();
    }

    static String contents(Path path) {
        try (InputStream file = Files.newInputStream(path)) {
            byte[] bytes = file.readNBytes(MAX_BYTES + 1);
            if (bytes.length > MAX_BYTES) {
                throw new InvalidFileException(path, "is over the limit of 1 MiB");
            }
            try (Reader decoded = new YamlUnicodeReader(new ByteArrayInputStream(bytes))) {
                return decoded.readAllAsString();
            }
        } catch (NoSuchFileException _) {
            throw new InvalidFileException(path, "no such file");
        } catch (AccessDeniedException _) {
            throw new InvalidFileException(path, "permission denied");
        } catch (CharacterCodingException _) {
            throw new InvalidFileException(path, "is not in a Unicode encoding; save it as UTF-8");
        } catch (IOException unreadable) {
            throw new InvalidFileException(path, "cannot be read: " + unreadable.getMessage());
        }
    }

    private YamlValue document() {
        // One buffer for the whole text: the library copies what is left of it at every refill.
        LoadSettings settings =
                LoadSettings.builder().setBufferSize(text.length() + 1).build();
        checkSpaces();
        checkLimits(settings);
        YamlValue document = null;
        for (Node node : new Compose(settings).composeAllFromString(text)) {
            YamlValue found = new YamlValue(this, node, "");
            if (found.isEmpty()) {
                continue;
            }
            if (document != null) {
                throw error(node.getStartMark(), "a second YAML document starts here; give each its own file");
            }
            document = found;
        }
        if (document == null) {
            throw new InvalidFileException(path, "is empty");
        }
        return document;
    }

    /** To YAML a no-break space is a letter, so its own complaint would be about something else, or elsewhere. */
    private void checkSpaces() {
        int number = 0;
        for (String line : text.lines().toList()) {
            number++;
            Matcher field = FIELD_WITH_FALSE_SPACE.matcher(line);
            if (field.lookingAt()) {
                throw new InvalidFileException(
                        path,
                        number,
                        field.end(),
                        "a no-break space, as in text copied from a web page; type a plain space in its place");
            }
        }
    }

    /** Runs before the tree is built, because building it recurses. */
    private void checkLimits(LoadSettings settings) {
        int depth = 0;
        int aliases = 0;
        for (Event event : new Parse(settings).parseString(text)) {
            switch (event.getEventId()) {
                case MappingStart, SequenceStart -> depth++;
                case MappingEnd, SequenceEnd -> depth--;
                case Alias -> aliases++;
                default -> {}
            }
            if (depth > MAX_DEPTH) {
                throw error(event.getStartMark(), "nested deeper than the limit of " + MAX_DEPTH + " levels");
            }
            if (aliases > MAX_ALIASES) {
                throw error(event.getStartMark(), "more than the limit of " + MAX_ALIASES + " aliases");
            }
        }
    }

    /** Leaves out the library's quotation of the line, which could hold a password. */
    private InvalidFileException syntaxError(MarkedYamlEngineException malformed) {
        String problem = malformed.getProblem();
        Optional<Mark> at = malformed.getProblemMark();
        if (problem.contains("(TAB)")) {
            return error(at, "YAML does not allow a tab here; indent with spaces");
        }
        if (problem.contains("'`'")) {
            return error(at, "YAML does not allow '`' here; if this was pasted from Markdown, remove the ``` lines");
        }
        String hint = problem.contains("mapping values are not allowed")
                ? "; check the indentation and the space after each colon, and put SQL that holds ': ' in a '|' block"
                : "";
        String context = malformed
                .getContextMark()
                .filter(_ -> malformed.getContext() != null)
                .map(mark -> " (" + malformed.getContext() + " from line " + (mark.getLine() + 1) + ")")
                .orElse("");
        return error(at, "not valid YAML: " + problem + context + hint);
    }
}
