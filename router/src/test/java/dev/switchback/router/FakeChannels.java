package dev.switchback.router;

import dev.switchback.node.Channel;
import dev.switchback.node.Channel.Frame;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.DataRequest;
import dev.switchback.protocol.data.Packed;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.NetSocket;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** A fake agent's ends of its channels. They play the script, one step for each request, and after that echo. */
final class FakeChannels {
    final List<DataRequest> requests = new CopyOnWriteArrayList<>();
    final Queue<Consumer<Asked>> script = new ConcurrentLinkedQueue<>();
    final AtomicInteger pings = new AtomicInteger();
    final AtomicInteger ignored = new AtomicInteger();
    final AtomicInteger closed = new AtomicInteger();
    private final List<End> ends = new CopyOnWriteArrayList<>();

    record Asked(Channel channel, Frame frame) {
        DataRequest request() {
            return Packed.request(frame.payload());
        }

        void reply(DataReply reply) {
            answer(200, Packed.bytes(reply));
        }

        void answer(int status, byte[] payload) {
            channel.send(new Frame(frame.call(), status, 0, payload));
        }
    }

    void accept(HttpServerRequest upgrade) {
        upgrade.toNetSocket().onSuccess(socket -> ends.add(new End(socket)));
    }

    int open() {
        return ends.size() - closed.get();
    }

    /** As a firewall does that has forgotten them. */
    void silenceThoseOpen() {
        ends.forEach(end -> end.silent = true);
    }

    private final class End implements Channel.Receiver {
        private final Channel channel;
        private volatile boolean silent;

        End(NetSocket socket) {
            channel = Channel.answering(socket, this);
        }

        @Override
        public void receive(Frame frame) {
            Asked asked = new Asked(channel, frame);
            if (silent) {
                ignored.incrementAndGet();
                return;
            }
            if (frame.payload().length == 0) {
                pings.incrementAndGet();
                asked.answer(200, frame.payload());
                return;
            }
            requests.add(asked.request());
            Consumer<Asked> step = script.poll();
            if (step != null) {
                step.accept(asked);
            } else {
                asked.reply(FakeAgent.echo(asked.request()));
            }
        }

        @Override
        public void closed() {
            closed.incrementAndGet();
        }
    }
}
