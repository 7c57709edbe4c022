package dev.switchback.protocol.data;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.Version;

/**
 * The binary form of a {@link DataRequest} and its {@link DataReply}, in which a record is copied and never parsed or
 * escaped. Fields have no names, so any change here, or to the order of an enum's constants, needs a new {@link #FORMAT}.
 * Reading fails with an {@link IllegalArgumentException} for what is not exactly one message.
 */
@SuppressWarnings("EnumOrdinal") // A test ties the order to the format.
public final class Packed {
    /** A router and an agent that name different formats talk in JSON. */
    public static final String FORMAT = "switchback/1";

    private static final Operation.Kind[] KINDS = Operation.Kind.values();
    private static final RecordResult.Outcome[] OUTCOMES = RecordResult.Outcome.values();
    private static final int SERVED = 0;
    private static final int STALE = 1;
    private static final int FAILED = 2;

    private Packed() {}

    public static byte[] bytes(DataRequest request) {
        WireFields.Writer out = new WireFields.Writer()
                .text(request.dataset())
                .small(request.shard())
                .small(request.operations().size());
        for (Operation operation : request.operations()) {
            out.small(operation.kind().ordinal())
                    .texts(operation.key())
                    .number(operation.epoch().value())
                    .text(operation.body())
                    .texts(operation.ifMatch())
                    .texts(operation.ifNoneMatch());
        }
        return out.number(request.authority().value()).bytes();
    }

    public static DataRequest request(byte[] bytes) {
        return WireFields.read(
                bytes,
                in -> new DataRequest(in.text(), in.small(), in.list(Packed::operation), new LayoutId(in.number())));
    }

    private static Operation operation(WireFields.Reader in) {
        return new Operation(
                KINDS[in.small()],
                in.list(WireFields.Reader::text),
                new Epoch(in.number()),
                in.textOrNull(),
                in.textsOrNull(),
                in.textsOrNull());
    }

    public static byte[] bytes(DataReply reply) {
        WireFields.Writer out = new WireFields.Writer();
        if (reply instanceof DataReply.Served served) {
            out.small(SERVED).small(served.results().size());
            for (RecordResult result : served.results()) {
                out.small(result.outcome().ordinal())
                        .texts(result.key())
                        .number(result.version().epoch().value())
                        .number(result.version().counter())
                        .text(result.record());
            }
        } else if (reply instanceof DataReply.Stale stale) {
            out.small(STALE).small(stale.routes().size());
            for (Route route : stale.routes()) {
                out.number(route.epoch().value()).number(route.authority().value());
            }
        } else {
            Problem problem = ((DataReply.Failed) reply).problem();
            out.small(FAILED)
                    .text(problem.type())
                    .text(problem.title())
                    .small(problem.status())
                    .text(problem.code())
                    .text(problem.detail())
                    .small(problem.blockers().size());
            for (Blocker blocker : problem.blockers()) {
                out.text(blocker.code())
                        .text(blocker.message())
                        .texts(blocker.keys())
                        .text(blocker.next());
            }
        }
        return out.bytes();
    }

    public static DataReply reply(byte[] bytes) {
        return WireFields.read(bytes, in -> switch (in.small()) {
            case SERVED -> new DataReply.Served(in.list(Packed::result));
            case STALE -> new DataReply.Stale(in.list(Packed::route));
            case FAILED ->
                new DataReply.Failed(
                        new Problem(in.text(), in.text(), in.small(), in.text(), in.text(), in.list(Packed::blocker)));
            default -> throw new IllegalArgumentException("an unknown kind of reply");
        });
    }

    private static RecordResult result(WireFields.Reader in) {
        return new RecordResult(
                OUTCOMES[in.small()],
                in.textsOrNull(),
                new Version(new Epoch(in.number()), in.number()),
                in.textOrNull());
    }

    private static Route route(WireFields.Reader in) {
        return new Route(new Epoch(in.number()), new LayoutId(in.number()));
    }

    private static Blocker blocker(WireFields.Reader in) {
        return new Blocker(in.text(), in.text(), in.list(WireFields.Reader::text), in.text());
    }
}
