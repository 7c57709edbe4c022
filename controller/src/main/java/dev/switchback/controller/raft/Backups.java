package dev.switchback.controller.raft;

import dev.switchback.core.migration.Recovery;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.UUID;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Puts a backup of the control state into a stopped controller's folder. */
public final class Backups {
    /** Below every log that a controller has written itself, so a backup never displaces one. */
    static final long GENERATION = -1;

    private Backups() {}

    /** Returns the time of the last change that the backup holds. */
    public static Instant restore(Path backup, Path dataDir, String actor) throws IOException {
        State saved = read(backup);
        try (DataFolder folder = new DataFolder(dataDir)) {
            if (!folder.read().equals(DataFolder.Contents.NOTHING)) {
                throw ProblemException.refused(
                        "folder_in_use",
                        dataDir + " holds a log, which may be newer than the backup",
                        "if it is of no use, move the folder away first");
            }
            State state = Recovery.begin(saved, actor, "restore", "from a backup as of " + saved.at(), Instant.now());
            folder.begin(
                    RaftIds.fresh("backup"),
                    new Generation.Origin(new Generation(GENERATION, UUID.randomUUID(), Map.of()), state));
        }
        return saved.at();
    }

    private static State read(Path backup) throws IOException {
        byte[] content = Files.readAllBytes(backup);
        try {
            JsonNode file = Json.MAPPER.readTree(content);
            if (file.path("content").has("revisions")) {
                return Stored.read(content, State.class, backup.toString());
            }
        } catch (JacksonException damaged) {
            throw notABackup(backup, ": " + damaged.getOriginalMessage());
        }
        throw notABackup(backup, "");
    }

    private static ProblemException notABackup(Path file, String why) {
        return new ProblemException(400, "bad_backup", file + " is not a whole backup of the controllers" + why);
    }
}
