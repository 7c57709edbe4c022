package dev.switchback.lab.bench;

import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.QuillmarkTables;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine;

/** Run beside each server, it spares the network the data. */
@CommandLine.Command(name = "fill", description = "Creates and fills Quillmark's table on shards of your own cluster.")
final class Fill implements Callable<Integer> {
    @CommandLine.Mixin
    private Outside outside;

    @Override
    public Integer call() throws IOException {
        QuillmarkTables.load(DirectShards.of(outside.fleet()), outside.employees(), outside.part());
        return 0;
    }
}
