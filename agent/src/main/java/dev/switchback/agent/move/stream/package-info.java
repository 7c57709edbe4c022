/**
 * Carries a link's writes between its two stores as they happen, and holds back each answer until both have it.
 *
 * <h2>While the old store serves</h2>
 *
 * A trigger commits each written record together with an entry in the outbox. In each <b>round</b> the {@link Courier}
 * takes the link's whole outbox in one snapshot, lands it in the new store in one transaction, and clears it beside the
 * next round. {@link LinkConfirmer} answers a write after a round that began after its commit, if its server has not
 * restarted meanwhile. A read that meets an entry waits likewise, unless this agent has {@link Landed} that very
 * version. "Not found" and a failed condition are reads too.
 *
 * <p>That is the general way. The others exist for speed or size, and none changes the rule:
 *
 * <ul>
 *   <li><b>An own parcel.</b> A lone routed write of up to 32 kB returns its record ready to land, unless an unsettled
 *       transaction ties it to another. A round in which everyone has one takes nothing. To a distant store several
 *       land side by side, by {@link Express}. If the new store finds anything unusual it declines, and the entry goes
 *       the general way.
 *   <li><b>Row images.</b> A group's trigger leaves each row in its entry, so the round reads no table.
 *   <li><b>A backlog</b> goes in parts. Each is whole transactions, or a restore between two parts would keep half of
 *       one. The records that someone waits for go first.
 *   <li><b>A deposit.</b> If a transaction has over 2,000 entries or 4 MB, no parcel holds it. The new store then first
 *       takes the whole outbox in one commit that locks no record ({@link DepositBuilder}), and lands that in parts. A
 *       readmit begins by landing the rest. In a group, other writers' rows land ahead of a deposit, but nobody passes
 *       while a write shares a row with it.
 *   <li><b>Riders.</b> A transaction that wrote several links sends each new shard its other parts too, which that only
 *       keeps. A readmit completes the transaction from them.
 * </ul>
 *
 * <p>Direct SQL is refused by default, because PostgreSQL would acknowledge it before any round had run.
 *
 * <p>A landing may itself write another moving dataset, by a trigger or a key's action. That link's writes then wait
 * for it to settle, and those that landed together get the same answer.
 *
 * <h2>While the new store serves</h2>
 *
 * The <b>holder</b> of a transaction is {@link RoutedHolder} for routed writes, and a router for SQL. It seals the
 * transaction, has {@link Commit} land it in the old store, and commits only on a yes. Silence is no refusal: the
 * holder then asks the old store to decide, which makes a missing yes a no for good. A group of routed writes is one
 * transaction, and if the old store refuses it, its halves are tried apart.
 *
 * <p>The {@link Resolver} ends what a holder has left by dying or pausing:
 *
 * <ul>
 *   <li>Before the landing, it has the old store decide, and lets the other writers go on.
 *   <li>After it, with the transaction open, it copies the records from the old store. The link's reads and writes wait
 *       or get {@code 40001} until then. Any {@code NOTIFY} is lost, so {@code status} says so afterwards.
 *   <li>With the transaction prepared, it commits or rolls back as the old store has decided.
 * </ul>
 *
 * <p>While it cannot get on, {@code status} shows {@code commit_in_doubt}. The old store may be ahead by the sealed
 * transactions, so a rollback, a list, a verification and a mark first wait for those. A read waits only for those that
 * have lost their holder, but {@link NewStoreConfirmer} has the old store vouch that it has not gone on alone. That is
 * what makes a detach safe.
 *
 * <h2>Sequences</h2>
 *
 * A commit is answered only once the other store has a <b>ceiling</b> above each number that it drew.
 * {@link LinkSequences} keeps the ceilings ahead of use: each second the drawing store offers them, the other notes
 * them, and the first records that grant. A transaction within the grant waits for nobody. Any other, and any
 * {@code setval}, settles or lands like a write. Reports of a sequence are numbered, and a later one replaces a note,
 * so a ceiling can fall.
 *
 * <p>A handoff passes a sequence's exact place, and the giver's copy then rests far ahead. A store that opens without
 * that, or has restarted, goes on from the ceiling. spec/sequences.pml is the model.
 *
 * <h2>What changes hands</h2>
 *
 * {@link Belongings} lists what a handoff, a readmit and a detach pass on besides records: types' numbers, advisory
 * locks and sequences. What is on the store's own disk, the rest of a deposit and values that were waiting for a
 * rule, it takes up as it opens. After the move's end no other store is left, so a restored disk and a freed copy run
 * the store's move_ending.sql.
 */
@NullMarked
package dev.switchback.agent.move.stream;

import org.jspecify.annotations.NullMarked;
