package dev.switchback.controller.raft;

import static dev.switchback.controller.Trio.PATIENCE;
import static dev.switchback.controller.Trio.answered;
import static dev.switchback.controller.Trio.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.switchback.controller.Trio;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.History;
import dev.switchback.protocol.operator.Members;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Controllers come back with disks that lack confirmed commands. */
@Execution(ExecutionMode.CONCURRENT)
class RejoinTest {
    @TempDir
    private Path dir;

    private Trio trio;

    @BeforeEach
    void startControllers() {
        trio = new Trio(dir);
    }

    @AfterEach
    void stopControllers() {
        trio.close();
    }

    @Test
    void twoDisksThatLackACommandWaitForTheThird() throws IOException {
        trio.define("early");
        trio.stop(1);
        Files.move(trio.data(1), dir.resolve("old"));
        trio.start(1);
        trio.awaitReady(1);
        trio.stop(0);
        trio.define("late");
        trio.close();
        FileUtils.deleteFully(trio.data(1));
        Files.move(dir.resolve("old"), trio.data(1));

        trio.start(0);
        trio.start(1);
        expectStalled(0, "controller_silent");

        trio.start(2);
        expectEverywhere("early", "late");
    }

    @Test
    void twoRestartWhileTheThirdRunsOn() throws IOException {
        trio.define("early");
        trio.stop(0);
        trio.stop(1);
        FileUtils.deleteFully(trio.data(0));

        trio.start(0);
        expectStalled(2, "controller_silent");

        trio.start(1);
        trio.define("late");
        expectEverywhere("early", "late");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void withOneGoneForGoodTheOthersRestartAloneAndTogether(int gone) {
        int other = 2 - gone;
        trio.stop(gone);
        trio.awaitVoters(1, 2);
        List<String> stores = IntStream.range(0, 3 * Trio.ENTRIES_PER_SNAPSHOT)
                .mapToObj(number -> "store-" + number)
                .collect(Collectors.toCollection(ArrayList::new));
        stores.forEach(trio::define);
        trio.stop(1);
        trio.start(1);
        stores.add("after-one");
        trio.define(stores.getLast());
        trio.close();
        trio.start(1);
        trio.start(other);
        stores.add("after-both");
        trio.define(stores.getLast());

        trio.start(gone);
        expectEverywhere(stores.toArray(String[]::new));
    }

    @Test
    void withOneGoneForGoodAnotherMayComeBackOnAnOldDisk() throws IOException {
        trio.stop(1);
        Files.move(trio.data(1), dir.resolve("old"));
        trio.start(1);
        trio.awaitReady(1);
        trio.stop(2);
        trio.awaitVoters(0, 2);
        trio.define("late");
        trio.close();
        FileUtils.deleteFully(trio.data(1));
        Files.move(dir.resolve("old"), trio.data(1));

        trio.start(0);
        trio.start(1);
        trio.define("later");

        trio.start(2);
        expectEverywhere("late", "later");
    }

    @Test
    void aFoundingThatMayHaveGivenTheThirdAVoteAgainIsWaitedFor() throws IOException {
        trio.stop(2);
        trio.awaitVoters(0, 2);
        trio.define("early");
        trio.close();
        try (DataFolder folder = new DataFolder(trio.data(1))) {
            folder.keep(new Pledge(100, Set.of("controller-0", "controller-1", "controller-2")));
        }

        trio.start(0);
        trio.start(1);
        eventually(
                () -> trio.only(0).get(Members.PATH, Members.class, PATIENCE).troubles(),
                troubles -> troubles.toString().contains("no answer from controller-2,"));
        expectStalled(0, "controller_silent");

        trio.start(2);
        expectEverywhere("early");
    }

    @Test
    void aRunningMemberThatHasLostItsVoteGetsItBack() {
        int follower = answered(trio::dismissAFollower);
        trio.define("without");

        trio.awaitVoters((follower + 1) % 3, 3);
        expectEverywhere("without");
    }

    @Test
    void everyDiskIsEmptiedInTurnAndNothingIsLost() throws IOException {
        for (int member = 0; member < 3; member++) {
            trio.stop(member);
            trio.define("without-" + member);
            FileUtils.deleteFully(trio.data(member));
            trio.start(member);
            trio.awaitReady(member);
        }
        expectEverywhere("without-0", "without-1", "without-2");
    }

    @Test
    void theOnlyDiskWithACommandSurvivesRejoinsThatNeverFinish() throws IOException {
        trio.stop(0);
        trio.define("precious");
        trio.stop(1);
        Generation.Origin origin;
        try (DataFolder folder = new DataFolder(trio.data(1))) {
            origin = folder.originOf(SavedLog.filesIn(trio.data(1).resolve("runs"))
                    .getFirst()
                    .getFileName()
                    .toString());
            // What a crash leaves just after a rejoin has begun, and just before.
            folder.begin(RaftIds.fresh("controller-1"), origin);
            Files.createDirectory(trio.data(1).resolve("runs").resolve(RaftIds.fresh("controller-1")));
        }
        trio.stop(2);
        FileUtils.deleteFully(trio.data(2));

        trio.startAll();

        expectEverywhere("precious");
    }

    @Test
    void aMajorityOfEmptyDisksIsNotTakenForAFirstBoot() throws IOException {
        trio.define("early");
        expectEverywhere("early");
        trio.close();
        FileUtils.deleteFully(trio.data(0));
        FileUtils.deleteFully(trio.data(1));

        List.of(0, 1, 2).forEach(trio::start);

        expectStalled(0, "disks_lost");
    }

    @Test
    void aSnapshotFromTheLeaderIsSyncedBeforeItIsMovedIntoPlace() throws IOException {
        defineUntilAllHaveASnapshot();
        trio.stop(0);
        Path events = dir.resolve("syncs.jfr");
        try (Recording syncs = new Recording()) {
            syncs.enable("jdk.FileForce").withoutThreshold().withoutStackTrace();
            syncs.start();
            trio.start(0);
            trio.awaitReady(0);
            syncs.dump(events);
        }

        assertThat(RecordingFile.readAllEvents(events))
                // A recording also has the events that a library has on by default.
                .filteredOn(event -> event.getEventType().getName().equals("jdk.FileForce"))
                .extracting(sync -> sync.getString("path"))
                .anyMatch(path ->
                        path.startsWith(trio.data(0).toString()) && path.matches(".*/tmp/[^/]+/snapshot\\.\\d+_\\d+"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ".md5"})
    void aDiskWithAnEmptySnapshotOrChecksumCountsAsLost(String suffix) throws IOException {
        String[] stores = defineUntilAllHaveASnapshot();
        trio.close();
        Files.write(Path.of(trio.snapshots(0).getLast() + suffix), new byte[0]);

        trio.startAll();

        expectEverywhere(stores);
    }

    @Test
    void disksThatAreAllDamagedAreNeverTakenForAFirstBoot() throws IOException {
        defineUntilAllHaveASnapshot();
        trio.close();
        for (int member : List.of(0, 1, 2)) {
            Path snapshot = trio.snapshots(member).getLast();
            Files.writeString(snapshot, Files.readString(snapshot).replace("store-0", "store-x"));
            // A start that comes to nothing must leave the evidence for the next.
            trio.start(member);
            trio.stop(member);
        }

        List.of(0, 1, 2).forEach(trio::start);

        expectStalled(0, "disks_lost");
    }

    @Test
    void aMemberAtAnotherAddressVotesOnceAnOperatorHasSaidSo() throws IOException {
        trio.define("early");
        trio.stop(2);
        FileUtils.deleteFully(trio.data(2));
        String address = trio.startElsewhere(2);
        expectStalled(2, "address_differs");
        assertThat(trio.only(0).get(Members.PATH, Members.class, PATIENCE).troubles())
                .anyMatch(trouble -> trouble.next().endsWith("controllers replace controller-2 " + address));

        Members.Replace replace = new Members.Replace("ann", false, "controller-2", address);
        answered(() -> trio.any().post(Members.Replace.PATH, replace, CommandReply.class, PATIENCE));
        trio.awaitReady(2);
        trio.stop(0);
        trio.define("late");

        trio.start(0);
        expectEverywhere("early", "late");
    }

    private String[] defineUntilAllHaveASnapshot() {
        List<String> stores = IntStream.rangeClosed(0, Trio.ENTRIES_PER_SNAPSHOT)
                .mapToObj(number -> "store-" + number)
                .toList();
        stores.forEach(trio::define);
        List.of(0, 1, 2)
                .forEach(member -> eventually(() -> trio.files(member, "snapshot.*md5"), md5 -> !md5.isEmpty()));
        return stores.toArray(String[]::new);
    }

    private void expectStalled(int member, String code) {
        eventually(
                () -> catchThrowableOfType(ProblemException.class, () -> history(member)).problem().blockers().stream()
                        .map(Blocker::code)
                        .toList(),
                List.of(code)::equals);
        assertThat(trio.isReady(member)).isFalse();
    }

    private void expectEverywhere(String... stores) {
        for (int member : List.of(0, 1, 2)) {
            trio.awaitReady(member);
            assertThat(answered(() -> history(member)).entries())
                    .filteredOn(entry -> entry.action().equals("define_store"))
                    .extracting(History.Entry::subject)
                    .containsExactly(stores);
        }
    }

    private History history(int member) {
        return trio.only(member).get(History.PATH, History.class, PATIENCE);
    }
}
