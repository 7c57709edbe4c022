package dev.switchback.router.sql;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Frontend;
import dev.switchback.pgwire.Wire;
import dev.switchback.router.sql.handoff.Prepared;
import dev.switchback.router.sql.text.Statement;
import dev.switchback.router.sql.transaction.Block;
import dev.switchback.router.sql.transaction.Transaction;
import dev.switchback.router.sql.transaction.Transactions;
import dev.switchback.router.sql.wire.Message;
import dev.switchback.router.sql.wire.PortErrors;
import dev.switchback.router.sql.wire.Replies;
import dev.switchback.router.sql.wire.Upstream;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** Answers, in a server's place and in their turn, the messages about statements that no server is given. */
final class StandIn {
    private final Transactions transactions;
    private final Prepared prepared;
    private final Replies replies;

    StandIn(Transactions transactions, Prepared prepared, Replies replies) {
        this.transactions = transactions;
        this.prepared = prepared;
        this.replies = replies;
    }

    /** A Close needs no transaction, and no store that is open. */
    void close(Message message, Statement statement, @Nullable Upstream server) {
        ByteBuf body = message.body();
        if (server != null && Wire.readType(body) == Frontend.STATEMENT) {
            server.closeStatement(Wire.readText(body));
        }
        prepared.note(message, statement, false);
        answerEmpty(Backend.CLOSE_COMPLETE);
    }

    void answer(Message message, Statement statement) {
        Runnable undo = prepared.note(message, statement, false);
        switch (message.type()) {
            case Frontend.PARSE -> inTurn(() -> answerEmpty(Backend.PARSE_COMPLETE), undo);
            case Frontend.BIND -> inTurn(() -> answerEmpty(Backend.BIND_COMPLETE), undo);
            case Frontend.DESCRIBE -> inTurn(() -> describeNothing(message), undo);
            default -> {
                switch (statement.kind()) {
                    case BEGIN -> transactions.begin(statement);
                    case COMMIT, ROLLBACK -> transactions.end(statement.kind().commits(), Block.NONE);
                    case COMMIT_AND_CHAIN, ROLLBACK_AND_CHAIN ->
                        transactions.chain(statement.kind().commits());
                    case DEALLOCATE -> inTurn(() -> replies.complete("DEALLOCATE"), undo);
                    default -> transactions.refuse(PortErrors.UNSUPPORTED_ENDING);
                }
            }
        }
    }

    private void inTurn(Runnable answer, @Nullable Runnable undo) {
        Transaction transaction = transactions.current();
        if (transaction != null) {
            transaction.server.inTurn(answer, undo);
        } else {
            answer.run();
        }
    }

    private void describeNothing(Message describe) {
        if (Wire.readType(describe.body()) == Frontend.STATEMENT) {
            replies.add(Backend.PARAMETER_DESCRIPTION, Backend::noParameters);
        }
        answerEmpty(Backend.NO_DATA);
    }

    private void answerEmpty(char type) {
        replies.add(type, out -> Wire.writeEmpty(out, type));
    }
}
