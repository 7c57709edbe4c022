package dev.switchback.core.rules;

import dev.switchback.core.cluster.Addresses;
import dev.switchback.core.cluster.Agents;
import dev.switchback.core.cluster.Freezes;
import dev.switchback.core.cluster.RevivedTokens;
import dev.switchback.core.cluster.Roll;
import dev.switchback.core.decision.Decision;
import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.migration.Detaches;
import dev.switchback.core.migration.IndexReports;
import dev.switchback.core.migration.IndexStarts;
import dev.switchback.core.migration.IndexSteps;
import dev.switchback.core.migration.Migrations;
import dev.switchback.core.migration.MoveSuspensions;
import dev.switchback.core.migration.Renewals;
import dev.switchback.core.migration.Reports;
import dev.switchback.core.migration.Windows;
import dev.switchback.core.query.Checks;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.ProblemException;
import java.time.Instant;
import java.util.List;

/** The one entry to the control plane's rules. */
public final class Rules {
    private Rules() {}

    /** {@code now} serves only windows, tokens and the audit log, and counts as no earlier than the state's own time. */
    public static Decision decide(State state, Input input, Instant now) {
        Draft draft = new Draft(state, now);
        Outcome outcome = new Outcome.Noted();
        try {
            switch (input) {
                case Input.Operate operate -> {
                    return Commands.decide(state, new Input.OperateUnseen(operate, List.of()), now);
                }
                case Input.OperateUnseen unseen -> {
                    return Commands.decide(state, unseen, now);
                }
                case Input.Preview preview -> outcome = Migrations.preview(new Draft(state, now), preview);
                case Input.PreviewIndex preview -> outcome = IndexStarts.preview(new Draft(state, now), preview);
                case Input.Detach due -> Detaches.unasked(draft, due);
                case Input.Suspend due -> MoveSuspensions.unasked(draft, due);
                case Input.Observe observe -> {
                    Freezes.follow(draft);
                    Agents.mark(draft, observe.live());
                    Reports.take(draft, observe.reports());
                    Renewals.advance(draft);
                    IndexSteps.advance(draft);
                }
                case Input.ObserveIndexes observe -> {
                    IndexReports.take(draft, observe.reports());
                    IndexSteps.advance(draft);
                }
                case Input.CutOff cutOff -> Agents.markCutOff(draft, cutOff.agents());
                case Input.Note note -> {
                    Checks.text("the actor", note.actor());
                    draft.audit(note.actor(), note.action(), note.subject(), Epoch.NONE, note.detail());
                }
                case Input.Announce announce -> draft.emit(new Event.AnnouncedSet(announce.announced()));
                case Input.EnrolAgent enrol -> Agents.enrol(draft, enrol);
                case Input.Join join -> Roll.join(draft, join);
                case Input.Leave leave -> Roll.leave(draft, leave);
                case Input.Confirm confirm -> Roll.confirm(draft, confirm.routers());
                case Input.EndRevivedTokens told -> RevivedTokens.end(draft, told.held());
                case Input.RecallAddresses told -> Addresses.recall(draft, told.held());
                case Input.CountTime count -> Windows.count(draft, count.counted());
                case Input.Read _ -> {}
            }
        } catch (ProblemException refusal) {
            return new Decision(List.of(), new Outcome.Refused(refusal.problem()));
        }
        return draft.finish(outcome);
    }
}
