/**
 * The log on disk and in Ratis, and who votes on it. spec/rejoin.pml is the model, and docs/internals/controllers.md
 * says what a start leads to.
 *
 * <h2>Votes</h2>
 *
 * Each start takes a new {@link Seat}: a new Raft id and an empty log. A leader admits it, or else a {@link Founding}
 * begins a new generation from the best disk.
 *
 * <p>A majority that elects nobody for 10 s, or 20 s if all members answer, goes on from its disks in the same way. A
 * member that cannot follow the others' leader for 20 s joins under a new id. These times double at each try. A
 * controller that had not caught up then waits up to 5 s for votes and for a leader, in place of 0.8 s, until it
 * restarts.
 *
 * <p>The leader takes away the vote of a member whose Raft port is closed, or that has been silent for 30 s
 * ({@link Absences}). Of five, only one loses its vote, so with two down the other three may restart one at a time.
 *
 * <p>A caller of the Raft port must name the group's random id ({@link MemberCheck}). Learning that takes the cluster's
 * token or the folder {@code runs}, which a controller makes its own user's alone.
 *
 * <h2>On disk</h2>
 *
 * The {@link DataFolder} has a folder for each Raft id, with the state at which its group began, the log, and the last
 * two snapshots. A snapshot is taken every 4,096 entries, and the log before it is deleted. All are JSON with a format
 * number ({@link Stored}). A controller refuses to start from a later format, and exits at an entry that it cannot
 * apply or write, as with a full disk.
 *
 * <p>To upgrade from format 3 or earlier, all controllers must restart, and then the agents. Control steps wait from
 * the loss of the old majority until the last controller is up, and the earlier release then refuses the folder.
 *
 * <p>A leader gives up the lead if its disk holds an entry up for 3 s, or no majority has answered it for 5 s. A
 * controller whose disk has hung for 5 s fails {@code /readyz}, and answers nothing from its own state until the disk
 * is back ({@link DiskWatch}).
 */
@NullMarked
package dev.switchback.controller.raft;

import org.jspecify.annotations.NullMarked;
