package dev.switchback.router.sql;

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
final class Upstream extends ChannelInboundHandlerAdapter implements MessageReader.Policy {
    /** The large message is a seal's parcel, which goes on as Base64, beside the request that holds that. */
    private static final int COPIES = 3;

    private static final int MOST_DUES = 1024;
    private static final int BYTES_PER_DUE = 48;

    /** Named, and never sent as a simple query, because either would drop the client's unnamed statement or portal. */
    private static final String OWN = "switchback's own";

    interface Listener {
        /** A reply to the client's, or a notification. */
        void replied(Part reply);

        /** An error of the client's. */
        void failed(Diagnostic error);

        void lost(Upstream server, Loss loss);
    }

    /**
     * @param lastWords the error with which the server closed, if it did
     * @param inClientsStatement it certainly never came to the port's statements behind the client's
     */
    record Loss(@Nullable Diagnostic lastWords, boolean inClientsStatement) {
        static final Loss SILENT = new Loss(null, false);
    }

    private final Loop loop;
    private final SessionMemory.Intake intake;
    private final Listener listener;
    private final Endpoint endpoint;
    private final Channel channel;
    private final long cancelKey;
    private final MessageReader reader = new MessageReader(this);
    private final Dues dues = new Dues();
    private Map<String, String> parameters;
    private @Nullable ByteBuf out;
    private @Nullable Future<?> cancelling;
    private long reads;
    private char status = Backend.IDLE;
    private boolean midMessage;
    private boolean hasRunSinceReady;
    private boolean hurried;
    private boolean serving;
    private boolean dropped;
    private boolean isReleased;
    private Loss ifClosed = Loss.SILENT;
    private @Nullable Block emptyBlock;

    /** A read of this session's has reached a volatile function that its text did not show. */
    boolean hidesCalls;

    /** That was its default level when it was last asked, and no statement has been seen to change the session since. */
    boolean readsCommitted;

    /** Its settings may no longer be those that the store saw when it was entered. */
    boolean hasOwnSettings;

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

    Destination.Host host() {
        return new Destination.Host(endpoint.host(), endpoint.port());
    }

    /** As the server has reported them. It is another map after each change. */
    Map<String, String> parameters() {
        return parameters;
    }

    /** As of the last ReadyForQuery. */
    char status() {
        return status;
    }

    /** Whether the transaction has failed, and nothing that was sent since may have mended that. */
    boolean hasFailed() {
        return status == Backend.FAILED && !hasRunSinceReady;
    }

    /** See {@link EmptyBlock}. None of the port's statements for between transactions can be sent while it has one. */
    boolean hasEmptyBlock() {
        return emptyBlock != null;
    }

    void noteEmptyBlock(Block begun) {
        emptyBlock = begun;
    }

    /** For its first statement. */
    @Nullable
    Block takeEmptyBlock() {
        Block begun = emptyBlock;
        emptyBlock = null;
        return begun;
    }

    void endEmptyBlock() {
        if (takeEmptyBlock() != null) {
            run(TransactionEnd.ROLLBACK).onFailure(_ -> cut(Loss.SILENT));
            whenQuiet(() -> {});
        }
    }

    boolean isConnected() {
        return !dropped;
    }

    boolean isRunningForClient() {
        return dues.hasClients();
    }

    boolean owesReply() {
        return dues.size() > 0;
    }

    /** Grows whenever the server is heard from. */
    long reads() {
        return reads;
    }

    long heldBytes() {
        return reader.heldBytes() + (long) dues.size() * BYTES_PER_DUE;
    }

    long unsentBytes() {
        return Buffers.unsentBytes(channel, out);
    }

    /** Sends a message of the client's, or the first part of one. */
    void forward(byte[] message, boolean isWhole, @Nullable Runnable ifRefused) {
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

    void forwardRest(Part part) {
        out().writeBytes(part.bytes());
        midMessage = !part.isLast();
    }

    Answer parse(String name, CharSequence sql, List<Integer> parameterTypes) {
        Answer answer = new Answer();
        Frontend.parse(out(), name, sql, parameterTypes);
        expect(Frontend.PARSE, answer, null, null);
        return answer;
    }

    Answer describe(String statement, Shape into) {
        Answer answer = Answer.describing(into::take);
        Frontend.describe(out(), Frontend.STATEMENT, statement);
        expect(Frontend.DESCRIBE, answer, null, null);
        return answer;
    }

    /** Tells the RowDescription, if there is one. */
    Answer describePortal(String portal, Consumer<Part> described) {
        Answer answer = Answer.describing(described);
        Frontend.describe(out(), Frontend.PORTAL, portal);
        expect(Frontend.DESCRIBE, answer, null, null);
        return answer;
    }

    /** An error of the port's own message has the server skip the client's, so the client must hear of it. */
    void failClient(Diagnostic error) {
        listener.failed(error);
    }

    void closeStatement(String name) {
        Frontend.close(out(), Frontend.STATEMENT, name);
        expect(Frontend.CLOSE, new Answer(), null, null);
    }

    /**
     * The client shares the names of statements and portals, and can replace any, also from a function. So each of the
     * port's lasts for one run, and nothing of the client's comes between its Parse and its Bind.
     */
    Answer run(String sql, String... values) {
        List<byte[]> bound = new ArrayList<>(values.length);
        for (String value : values) {
            bound.add(value.getBytes(ISO_8859_1));
        }
        return run(sql, bound, new Answer());
    }

    Answer run(String sql, List<byte[]> bound, Answer answer) {
        // One that failed has left its statement behind.
        closeOwn();
        Frontend.parse(out(), OWN, sql);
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
    Answer parseOnly(CharSequence sql) {
        closeOwn();
        Answer answer = parse(OWN, sql, List.of());
        closeOwn();
        return answer;
    }

    /** The same, and tells the RowDescription, if there is one. Its error is the client's. */
    void describeOnly(CharSequence sql, Consumer<ByteBuf> columns) {
        closeOwn();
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

    private void closeOwn() {
        Frontend.close(out(), Frontend.PORTAL, OWN);
        expect(Frontend.CLOSE, new Answer(), null, null);
        closeStatement(OWN);
    }

    /** Fails the transaction, as an error of the client's would. */
    void abort() {
        Frontend.execute(out(), "switchback refused a statement");
        expect(Frontend.EXECUTE, new Answer(), null, null);
    }

    /** Runs one of the two once all that was sent before has been answered. */
    void inTurn(Runnable ifAllAccepted, @Nullable Runnable otherwise) {
        expect(Dues.UNSENT, null, ifAllAccepted, otherwise);
    }

    /** As {@link #inTurn}, for what no client waits for. */
    void ifAllAccepted(Runnable then) {
        expect(Dues.UNSENT, new Answer(), then, null);
    }

    /** Has the server send what it has. */
    void hurry() {
        Wire.writeEmpty(out(), Frontend.FLUSH);
        hurried = true;
    }

    /** Runs once the server is ready. In a transaction block a Sync changes nothing, so the port may add its own. */
    void whenQuiet(Runnable then) {
        if (dues.isQuiet()) {
            then.run();
        } else if (!dues.followLastQuery(then)) {
            sync(then);
        }
    }

    /** Runs nothing, and starts the server's limit on an idle transaction anew. */
    void keepAlive() {
        sync(() -> {});
    }

    private void sync(Runnable then) {
        Wire.writeEmpty(out(), Frontend.SYNC);
        expect(Frontend.SYNC, new Answer(), then, null);
    }

    /** Nobody hears of what is under way. */
    void abandon() {
        dues.abandon();
    }

    private void expect(char type, @Nullable Answer answer, @Nullable Runnable then, @Nullable Runnable otherwise) {
        hurried = false;
        dues.expect(type, answer, then, otherwise);
    }

    private ByteBuf out() {
        if (out == null) {
            out = Buffers.fresh(channel);
        }
        return out;
    }

    /** Whether more may be sent. If not, an event will say when. */
    boolean hasRoom() {
        if (out != null && out.readableBytes() > Buffers.FULL_BYTES) {
            flush();
        }
        return channel.isWritable() && (midMessage || dues.size() < MOST_DUES);
    }

    void flush() {
        if (dues.size() >= MOST_DUES && !hurried && !midMessage) {
            hurry();
        }
        if (out != null) {
            ByteBuf full = out;
            out = null;
            var _ = channel.writeAndFlush(full, channel.voidPromise());
        }
    }

    /** Only the session's present server may say something to the client unasked. */
    void setServing(boolean isServing) {
        serving = isServing;
    }

    void setReading(boolean reading) {
        channel.config().setAutoRead(reading && !intake.isWaiting());
    }

    Future<?> cancel() {
        if (cancelling == null || cancelling.isDone()) {
            cancelling = Dialer.cancel(channel.eventLoop(), endpoint, cancelKey);
        }
        return cancelling;
    }

    /** For what no cancel may hit. */
    void afterCancels(Runnable then) {
        if (cancelling == null || cancelling.isDone()) {
            then.run();
        } else {
            var _ = cancelling.addListener(_ -> loop.run(then));
        }
    }

    /** Closes it, and tells nobody. */
    void drop() {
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
    void hangUp(Loss loss, Duration patience) {
        ifClosed = loss;
        Wire.writeEmpty(out(), Frontend.TERMINATE);
        flush();
        var _ = loop.after(patience, () -> cut(loss));
    }

    /** Gives it up as lost. */
    void cut(Loss loss) {
        if (!dropped) {
            drop();
            listener.lost(this, loss);
        }
    }

    @Override
    public boolean streams(char type, int bytes) {
        boolean isData = type == Backend.DATA_ROW || type == Backend.COPY_DATA || type == Backend.FUNCTION_RESULT;
        return isData && dues.isAtClients();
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
        Answer answer = dues.answer();
        switch (part.type()) {
            case Backend.ERROR -> fail(Diagnostic.read(part.body()));
            case Backend.PARAMETER_STATUS -> noteParameter(part.body());
            case Backend.NOTIFICATION -> listener.replied(part);
            case Backend.READY -> {
                status = Wire.readType(part.body());
                hasRunSinceReady = false;
                dues.replied(Backend.READY);
            }
            default -> {
                if (answer == null && serving) {
                    listener.replied(part);
                } else if (answer != null && part.isFirst() && part.isLast()) {
                    keep(answer, part);
                }
                dues.replied(part.type());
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
        if (error.isFatal() || dues.size() == 0) {
            cut(new Loss(error, dues.isAtClients()));
            return;
        }
        if (dues.failed(error, this::sync)) {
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
