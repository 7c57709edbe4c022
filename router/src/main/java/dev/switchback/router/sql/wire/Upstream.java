package dev.switchback.router.sql.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.Dialer;
import dev.switchback.pgwire.Endpoint;
import dev.switchback.pgwire.Frontend;
import dev.switchback.pgwire.MessageReader;
import dev.switchback.pgwire.Part;
import dev.switchback.pgwire.ServerLogin;
import dev.switchback.pgwire.Wire;
import dev.switchback.router.sql.Destination;
import dev.switchback.router.sql.handoff.Shape;
import dev.switchback.router.sql.transaction.Block;
import dev.switchback.router.sql.transaction.TransactionEnd;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One server connection, which carries the client's messages and the port's own statements between them. */
public final class Upstream extends ChannelInboundHandlerAdapter implements MessageReader.Policy {
    /** Names the server's run. */
    public static final String STARTED_AT =
            "SELECT extract(epoch FROM pg_catalog.pg_postmaster_start_time())::pg_catalog.text";

    /** The large message is a seal's parcel, which goes on as Base64, beside the request that holds that. */
    private static final int COPIES = 3;

    private static final int MOST_PENDING = 1024;
    private static final int BYTES_PER_PENDING = 48;

    /** Named, and never sent as a simple query, because either would drop the client's unnamed statement or portal. */
    private static final String OWN = "switchback's own";

    public interface Listener {
        /** A reply to the client's, or a notification. */
        void replied(Part reply);

        /** An error of the client's. */
        void failed(Diagnostic error);

        void lost(Upstream server, Loss loss);
    }

    /**
     * How a connection ended.
     *
     * @param lastWords the error with which the server closed, if it did
     * @param inClientsStatement it certainly never came to the port's statements behind the client's
     */
    public record Loss(@Nullable Diagnostic lastWords, boolean inClientsStatement) {
        public static final Loss SILENT = new Loss(null, false);
    }

    private final Loop loop;
    private final SessionMemory.Intake intake;
    private final Listener listener;
    private final Endpoint endpoint;
    private final Channel channel;
    private final long cancelKey;
    private final MessageReader reader = new MessageReader(this);
    private final PendingReplies pending = new PendingReplies();
    private Map<String, String> parameters;
    private @Nullable ByteBuf out;
    private @Nullable Future<?> cancelling;
    private long reads;
    private char status = Backend.IDLE;
    private boolean midMessage;
    private boolean hasRunSinceReady;
    private boolean hurried;
    private boolean hasLeftOwn;
    private boolean serving;
    private boolean dropped;
    private boolean isReleased;
    private Loss ifClosed = Loss.SILENT;
    private @Nullable Block emptyBlock;

    /** A read of this session's has reached a volatile function that its text did not show. */
    public boolean hidesCalls;

    /** A commit's results were withheld, so a cursor that it declared may hold rows that nobody may see yet. */
    public boolean hasUnclearedCommit;

    /** That was its default level when it was last asked, and no statement has been seen to change the session since. */
    public boolean readsCommitted;

    /** Its settings may no longer be those that the store saw when it was entered. */
    public boolean hasOwnSettings;

    /** The server's last answer. What the session shows before a commit of its own then has to wait for those. */
    public boolean namesStandbys;

    /** The session has set its commits to wait for them, which counts even if the server's own do not. */
    public boolean insistsOnStandbys;

    Upstream(Loop loop, SessionMemory memory, Listener listener, Endpoint endpoint, ServerLogin.Established login) {
        this.loop = loop;
        this.intake = memory.new Intake(COPIES, this::receiveAll);
        this.listener = listener;
        this.endpoint = endpoint;
        this.channel = login.channel();
        this.cancelKey = login.cancelKey();
        this.parameters = Map.copyOf(login.parameters());
        Buffers.bound(channel);
        channel.pipeline().addLast(this);
    }

    public Destination.Host host() {
        return new Destination.Host(endpoint.host(), endpoint.port());
    }

    /** As the server has reported them. It is another map after each change. */
    public Map<String, String> parameters() {
        return parameters;
    }

    /** As of the last ReadyForQuery. */
    public char status() {
        return status;
    }

    /** Whether the transaction has failed, and nothing that was sent since may have mended that. */
    public boolean hasFailed() {
        return status == Backend.FAILED && !hasRunSinceReady;
    }

    /** See {@code EmptyBlock}. None of the port's statements for between transactions can be sent while it has one. */
    public boolean hasEmptyBlock() {
        return emptyBlock != null;
    }

    public void noteEmptyBlock(Block begun) {
        emptyBlock = begun;
    }

    /** For its first statement. */
    public @Nullable Block takeEmptyBlock() {
        Block begun = emptyBlock;
        emptyBlock = null;
        return begun;
    }

    public void endEmptyBlock() {
        if (takeEmptyBlock() != null) {
            run(TransactionEnd.ROLLBACK).onFailure(_ -> cut(Loss.SILENT));
            whenQuiet(() -> {});
        }
    }

    public boolean isConnected() {
        return !dropped;
    }

    public boolean isRunningForClient() {
        return pending.hasClients();
    }

    public boolean owesReply() {
        return pending.size() > 0;
    }

    /** Grows whenever the server is heard from. */
    public long reads() {
        return reads;
    }

    public long heldBytes() {
        return reader.heldBytes() + (long) pending.size() * BYTES_PER_PENDING;
    }

    public long unsentBytes() {
        return Buffers.unsentBytes(channel, out);
    }

    /** Sends a message of the client's, or the first part of one. */
    public void forward(byte[] message, boolean isWhole, @Nullable Runnable ifRefused) {
        if (message.length > Buffers.FULL_BYTES) {
            flush();
            var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(message), channel.voidPromise());
        } else {
            out().writeBytes(message);
        }
        midMessage = !isWhole;
        char type = (char) message[0];
        hasRunSinceReady |= type == Frontend.QUERY || type == Frontend.EXECUTE;
        if (type != Frontend.COPY_DATA && type != Frontend.COPY_DONE && type != Frontend.COPY_FAIL) {
            expect(type, null, null, ifRefused);
        }
    }

    public void forwardRest(Part part) {
        out().writeBytes(part.bytes());
        midMessage = !part.isLast();
    }

    public Answer parse(String name, CharSequence sql, List<Integer> parameterTypes) {
        Answer answer = new Answer();
        Frontend.parse(out(), name, sql, parameterTypes);
        expect(Frontend.PARSE, answer, null, null);
        return answer;
    }

    public Answer describe(String statement, Shape into) {
        Answer answer = Answer.describing(into::take);
        Frontend.describe(out(), Frontend.STATEMENT, statement);
        expect(Frontend.DESCRIBE, answer, null, null);
        return answer;
    }

    /** Tells the RowDescription, if there is one. */
    public Answer describePortal(String portal, Consumer<Part> described) {
        Answer answer = Answer.describing(described);
        Frontend.describe(out(), Frontend.PORTAL, portal);
        expect(Frontend.DESCRIBE, answer, null, null);
        return answer;
    }

    /** An error of the port's own message has the server skip the client's, so the client must hear of it. */
    public void failClient(Diagnostic error) {
        listener.failed(error);
    }

    public void closeStatement(String name) {
        Frontend.close(out(), Frontend.STATEMENT, name);
        expect(Frontend.CLOSE, new Answer(), null, null);
    }

    /**
     * The client shares the names of statements and portals, and can replace any, also from a function. So each of the
     * port's lasts for one run, and nothing of the client's comes between its Parse and its Bind.
     */
    public Answer run(String sql, String... values) {
        List<byte[]> bound = new ArrayList<>(values.length);
        for (String value : values) {
            bound.add(value.getBytes(ISO_8859_1));
        }
        return run(sql, bound, new Answer());
    }

    public Answer run(String sql, List<byte[]> bound, Answer answer) {
        return run(sql, List.of(), bound, answer);
    }

    /** With a parameter that it does not use, of a domain over {@code boolean}. The server checks that before it runs the statement. */
    public Answer runCheckedBy(int domain, String sql) {
        return run(sql, List.of(domain), List.of(new byte[1]), new Answer());
    }

    private Answer run(String sql, List<Integer> types, List<byte[]> bound, Answer answer) {
        closeOwnIfLeft();
        Frontend.parse(out(), OWN, sql, types);
        expect(Frontend.PARSE, answer, null, null);
        Frontend.bind(out(), OWN, OWN, bound, answer.isPassedOn());
        expect(Frontend.BIND, answer, null, null);
        if (answer.isPassedOn()) {
            Frontend.describe(out(), Frontend.STATEMENT, OWN);
            expect(Frontend.DESCRIBE, answer, null, null);
        }
        Frontend.execute(out(), OWN);
        expect(Frontend.EXECUTE, answer, null, null);
        closeOwn();
        return answer;
    }

    /** Neither runs it nor keeps it. */
    public Answer parseOnly(CharSequence sql) {
        closeOwnIfLeft();
        Answer answer = parse(OWN, sql, List.of());
        closeOwn();
        return answer;
    }

    /** The same, and tells the RowDescription, if there is one. Its error is the client's. */
    public void describeOnly(CharSequence sql, Consumer<ByteBuf> columns) {
        closeOwnIfLeft();
        parse(OWN, sql, List.of()).onFailure(this::failClient);
        Answer described = Answer.describing(part -> {
            if (part.type() == Backend.ROW_DESCRIPTION) {
                columns.accept(part.body());
            }
        });
        Frontend.describe(out(), Frontend.STATEMENT, OWN);
        expect(Frontend.DESCRIBE, described.onFailure(this::failClient), null, null);
        closeOwn();
    }

    /** One that fails leaves its statement behind. Past a Sync that is still unanswered, nobody knows yet whether one has. */
    private void closeOwnIfLeft() {
        if (hasLeftOwn || pending.awaitsReady()) {
            hasLeftOwn = false;
            closeOwn();
        }
    }

    private void closeOwn() {
        Frontend.close(out(), Frontend.PORTAL, OWN);
        expect(Frontend.CLOSE, new Answer(), null, () -> hasLeftOwn = true);
        closeStatement(OWN);
    }

    /** Fails the transaction, as an error of the client's would. */
    public void abort() {
        Frontend.execute(out(), "switchback refused a statement");
        expect(Frontend.EXECUTE, new Answer(), null, null);
    }

    /** Runs one of the two once all that was sent before has been answered. */
    public void inTurn(Runnable ifAllAccepted, @Nullable Runnable otherwise) {
        expect(PendingReplies.UNSENT, null, ifAllAccepted, otherwise);
    }

    /** As {@link #inTurn}, for what no client waits for. */
    public void ifAllAccepted(Runnable then) {
        expect(PendingReplies.UNSENT, new Answer(), then, null);
    }

    /** Has the server send what it has. */
    public void hurry() {
        Wire.writeEmpty(out(), Frontend.FLUSH);
        hurried = true;
    }

    /** Runs once the server is ready. In a transaction block a Sync changes nothing, so the port may add its own. */
    public void whenQuiet(Runnable then) {
        if (pending.isQuiet()) {
            then.run();
        } else if (!pending.followLastQuery(then)) {
            sync(then);
        }
    }

    /** Runs nothing, and starts the server's limit on an idle transaction anew. */
    public void keepAlive() {
        sync(() -> {});
    }

    private void sync(Runnable then) {
        Wire.writeEmpty(out(), Frontend.SYNC);
        expect(Frontend.SYNC, new Answer(), then, null);
    }

    /** Nobody hears of what is under way. */
    public void abandon() {
        pending.abandon();
    }

    private void expect(char type, @Nullable Answer answer, @Nullable Runnable then, @Nullable Runnable otherwise) {
        hurried = false;
        pending.expect(type, answer, then, otherwise);
    }

    private ByteBuf out() {
        if (out == null) {
            out = Buffers.fresh(channel);
        }
        return out;
    }

    /** Whether more may be sent. If not, an event will say when. */
    public boolean hasRoom() {
        if (out != null && out.readableBytes() > Buffers.FULL_BYTES) {
            flush();
        }
        return channel.isWritable() && (midMessage || pending.size() < MOST_PENDING);
    }

    public void flush() {
        if (pending.size() >= MOST_PENDING && !hurried && !midMessage) {
            hurry();
        }
        if (out != null) {
            ByteBuf full = out;
            out = null;
            var _ = channel.writeAndFlush(full, channel.voidPromise());
        }
    }

    /** Only the session's present server may say something to the client unasked. */
    public void setServing(boolean isServing) {
        serving = isServing;
    }

    public void setReading(boolean reading) {
        channel.config().setAutoRead(reading && !intake.isWaiting());
    }

    public Future<?> cancel() {
        if (cancelling == null || cancelling.isDone()) {
            cancelling = Dialer.cancel(channel.eventLoop(), endpoint, cancelKey);
        }
        return cancelling;
    }

    /** For what no cancel may hit. */
    public void afterCancels(Runnable then) {
        if (cancelling == null || cancelling.isDone()) {
            then.run();
        } else {
            var _ = cancelling.addListener(_ -> loop.run(then));
        }
    }

    /** Closes it, and tells nobody. */
    public void drop() {
        if (dropped) {
            return;
        }
        dropped = true;
        if (!midMessage) {
            Wire.writeEmpty(out(), Frontend.TERMINATE);
        }
        flush();
        var _ = channel.close();
    }

    /** Has the server close it, which that does once the session has ended. Only then is it lost, or after this long. */
    public void hangUp(Loss loss, Duration patience) {
        ifClosed = loss;
        Wire.writeEmpty(out(), Frontend.TERMINATE);
        flush();
        var _ = loop.after(patience, () -> cut(loss));
    }

    /** Gives it up as lost. */
    public void cut(Loss loss) {
        if (!dropped) {
            drop();
            listener.lost(this, loss);
        }
    }

    @Override
    public boolean streams(char type, int bytes) {
        boolean isData = type == Backend.DATA_ROW || type == Backend.COPY_DATA || type == Backend.FUNCTION_RESULT;
        return isData && pending.isAtClients();
    }

    @Override
    public boolean hasRoomFor(int bytes) {
        return intake.admits(bytes);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        reads++;
        reader.add((ByteBuf) message);
        loop.run(this::receiveAll);
    }

    private void receiveAll() {
        Part part;
        while (!dropped && !isReleased && (part = reader.next()) != null) {
            receive(part);
        }
    }

    private void receive(Part part) {
        Answer answer = pending.answer();
        switch (part.type()) {
            case Backend.ERROR -> fail(Diagnostic.read(part.body()));
            case Backend.PARAMETER_STATUS -> noteParameter(part.body());
            case Backend.NOTIFICATION -> listener.replied(part);
            case Backend.READY -> {
                status = Wire.readType(part.body());
                hasRunSinceReady = false;
                pending.replied(Backend.READY);
            }
            default -> {
                if (answer == null && serving) {
                    listener.replied(part);
                } else if (answer != null && part.isFirst() && part.isLast()) {
                    keep(answer, part);
                }
                pending.replied(part.type());
            }
        }
    }

    private static void keep(Answer answer, Part part) {
        switch (part.type()) {
            case Backend.DATA_ROW -> answer.addRow(Backend.readValues(part.body()));
            case Backend.COMMAND_COMPLETE -> answer.complete(Wire.readText(part.body()));
            case Backend.PARAMETER_DESCRIPTION, Backend.ROW_DESCRIPTION -> answer.describe(part);
            case Backend.NOTICE -> answer.notice(Diagnostic.read(part.body()));
            default -> {}
        }
    }

    private void noteParameter(ByteBuf body) {
        Map<String, String> changed = new HashMap<>(parameters);
        changed.put(Wire.readText(body), Wire.readText(body));
        parameters = Map.copyOf(changed);
    }

    private void fail(Diagnostic error) {
        if (error.isFatal() || pending.size() == 0) {
            cut(new Loss(error, pending.isAtClients()));
            return;
        }
        if (pending.failed(error, this::sync)) {
            listener.failed(error);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        loop.soon(() -> {});
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        loop.run(() -> cut(ifClosed));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        isReleased = true;
        reader.release();
    }
}
