package dev.switchback.lab.bench;

import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.LeaveTables;
import dev.switchback.lab.data.QuillmarkTables;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine;

/** Run beside each server, it spares the network the data. */
@CommandLine.Command(name = "fill", description = "Creates and fills Quillmark's table on shards of your own cluster.")
final class Fill implements Callable<Integer> {
    private static final int REQUESTS_AN_EMPLOYEE = 4;

    @CommandLine.Mixin
    private Outside outside;

    @CommandLine.Option(
            names = "--leave",
            paramLabel = "REQUESTS",
            converter = Setup.Positive.class,
            description = "Add that many leave requests instead, to all shards, once they have their employees.")
    private int leaveRequests;

    @CommandLine.Option(
            names = "--limit",
            description = "Then print the seconds that this part's split takes offline, which leaves nothing behind.")
    private boolean limit;

    @Override
    public Integer call() throws IOException {
        DirectShards shards = DirectShards.of(outside.fleet());
        if (leaveRequests > 0) {
            LeaveTables.load(shards, Math.ceilDiv(leaveRequests, REQUESTS_AN_EMPLOYEE), leaveRequests);
        } else {
            QuillmarkTables.load(shards, outside.employees(), outside.part());
        }
        if (limit) {
            DirectShards own = new DirectShards(IntStream.range(0, shards.count())
                    .filter(outside.part()::has)
                    .mapToObj(shards.urls()::get)
                    .toList());
            System.out.println("limit," + OfflineLimit.seconds(own, outside.employees(), SplitSchema.EXAMPLE));
        }
        return 0;
    }
}
