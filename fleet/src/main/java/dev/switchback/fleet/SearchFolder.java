package dev.switchback.fleet;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

/**
 * A search node's settings and data.
 *
 * <p>OpenSearch refuses to run as root, and resolves every path from the top, so its user must be able to pass through
 * all the folders above its own. Under root, the folder is therefore lent, while the server is up, to the nearest place
 * above the fleet's that all may enter. No permission changes, and a link says where it is.
 */
final class SearchFolder {
    static final String USER = "nobody";

    private final Path root;
    private final Path atRest;
    private final Path link;
    private final String nameWhileLent;

    SearchFolder(Folder folder, Member server) {
        this.root = folder.root();
        this.atRest = folder.data(server.name()).resolve("node");
        this.link = folder.data(server.name()).resolve("lent");
        this.nameWhileLent = ".switchback-" + server.name() + "-"
                + UUID.nameUUIDFromBytes(root.toString().getBytes(StandardCharsets.UTF_8));
    }

    /** Makes the folder if there is none, and returns where the server can reach it. */
    Path open() throws IOException, InterruptedException {
        if (Files.notExists(atRest) && Files.notExists(link)) {
            create();
        }
        if (!Programs.ROOT) {
            return atRest;
        }
        if (!Files.isSymbolicLink(link)) {
            Path place = Folder.nearestOpenToAll(root.toRealPath()).resolve(nameWhileLent);
            // Left by a server whose folder under data/ has been deleted since.
            Programs.run("rm", "-rf", place.toString());
            Files.createSymbolicLink(link, place);
        }
        Path lent = Files.readSymbolicLink(link);
        if (Files.exists(atRest)) {
            Programs.run("mv", "-T", atRest.toString(), lent.toString());
        }
        return lent;
    }

    /** Once the server has stopped, the fleet's folder holds everything again. */
    void takeBack() throws IOException, InterruptedException {
        if (Files.exists(link)) {
            Programs.run("mv", "-T", Files.readSymbolicLink(link).toString(), atRest.toString());
        }
        if (Files.exists(link, LinkOption.NOFOLLOW_LINKS)) {
            Files.delete(link);
        }
    }

    private void create() throws IOException, InterruptedException {
        Path staging = atRest.resolveSibling(".staging");
        Programs.run("rm", "-rf", staging.toString(), link.toString());
        Path config = Files.createDirectories(staging.resolve("config"));
        Files.createDirectory(staging.resolve("tmp"));
        for (String name : List.of("opensearch.yml", "log4j2.properties")) {
            try (InputStream content = Objects.requireNonNull(SearchFolder.class.getResourceAsStream(name))) {
                Files.copy(content, config.resolve(name));
            }
        }
        Programs.run("chmod", "700", staging.toString());
        if (Programs.ROOT) {
            Programs.run("chown", "-R", USER + ":", staging.toString());
        }
        Files.move(staging, atRest);
    }
}
