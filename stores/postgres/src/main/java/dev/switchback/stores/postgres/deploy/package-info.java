/**
 * Takes a schema change that came through the SQL port after cutover into both stores of a whole database's move.
 * spec/deploy.pml is the model.
 *
 * <p>Such a <b>deploy</b> is a commit after cutover whose parcel is a script: its statements, each with its role and
 * settings, and between them the rows that it wrote.
 *
 * <ol>
 *   <li>Its first schema statement takes the gate and every table, and swaps our triggers for ones that suit any shape.
 *       A statement that fills or rewrites a table also records the values, or their digest.
 *   <li>At the commit, an agent stores the script in the new store as an <b>offer</b>. That keeps the store shut, even
 *       if the client's transaction dies.
 *   <li>The old store replays it with the user's triggers off, compares the outcome with the new store's, plans the
 *       move again and generates its code ({@link DeployLanding}). Its commit is the commit point.
 *   <li>The agent notes that in the offer, and the client's transaction commits. If it has died, the new store replays
 *       the script too.
 *   <li>The new store generates its code ({@link DeploySwap}), and opens.
 * </ol>
 *
 * <p>The outcome is the definitions, which column each name now means, and a digest of each table whose rows a
 * statement has changed in either store. It also has each detail that either store changed, such as a comment, an
 * option or a right, and the stored queries, which the old store reads again if the two print them differently.
 *
 * <p>What a deploy makes runs in our own writes from then on, as our role. So one is taken only from a role that has
 * such power without it; see move_deploy_trust.sql.
 *
 * <p>It needs no controller. Both stores keep it as an amendment whose number is the next multiple of 1,000, and the
 * controllers take it from there.
 */
@NullMarked
package dev.switchback.stores.postgres.deploy;

import org.jspecify.annotations.NullMarked;
