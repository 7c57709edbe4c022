package dev.switchback.agent;

import dev.switchback.agent.index.IndexRehearsal;
import dev.switchback.agent.traffic.Payloads;
import dev.switchback.agent.traffic.RouterChannel;
import dev.switchback.agent.worker.Signal;
import dev.switchback.node.Channel;
import dev.switchback.node.NodeConfig;
import dev.switchback.node.NodeServer;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.DataRequest;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.PortRequest;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.doctor.Checkup;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.operator.Misfits;
import dev.switchback.protocol.operator.PlanDraft;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.routing.KnownLayouts;
import dev.switchback.protocol.routing.LiveSecrets;
import dev.switchback.protocol.search.IndexInspection;
import dev.switchback.protocol.search.SearchRequest;
import dev.switchback.stores.api.SearchDriver;
import dev.switchback.stores.api.StoreDriver;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.handler.BodyHandler;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** An agent process. */
public final class AgentNode implements AutoCloseable {
    private static final long MAX_BODY_BYTES = 64 << 20;

    private final NodeServer server;
    private final StoreDriver driver;
    private final SearchDriver search;
    private final Shards shards;
    private final ControllerLink link;
    private final Payloads payloads;
    private final Inspections inspections = new Inspections(System::nanoTime);

    private AgentNode(NodeConfig config, List<String> near, StoreDriver driver, SearchDriver search) {
        this.server = new NodeServer(config, Math.clamp(Runtime.getRuntime().availableProcessors() / 8, 1, 4));
        this.driver = driver;
        this.search = search;
        this.payloads = new Payloads(server.metrics());
        driver.shedLargeRepliesUnless(payloads::hasRoomForLargeReplies);
        Signal news = new Signal();
        this.shards =
                new Shards(config.name(), driver, search, server.metrics(), news, ControllerLink.adoptionCheck(config));
        this.link = new ControllerLink(config, near, shards, news);
        driver.endSessionsUnlessClaimed(link::unclaimed);
    }

    /** Returns once it listens. {@code near} names the shards that it should be first choice for. */
    public static AgentNode start(NodeConfig config, List<String> near, StoreDriver driver, SearchDriver search) {
        AgentNode node = new AgentNode(config, near, driver, search);
        node.server.listenStreaming(MAX_BODY_BYTES, node.shards::isReady, node.server.door()::nodesOnly, node::routes);
        node.link.start();
        DataReply.warmUp();
        return node;
    }

    private CompletableFuture<DataReply> serveOnChannel(Record request) {
        return switch (request) {
            case SettleRequest settle -> shards.serve(settle);
            case PortRequest question -> shards.serve(question);
            default -> shards.serve((DataRequest) request);
        };
    }

    private void routes(Router router) {
        router.get(Channel.PATH).handler(new RouterChannel.Service(this::serveOnChannel, payloads, shards.hops()));
        for (String path : List.of(DataRequest.PATH, PortRequest.PATH)) {
            router.post(path).handler(payloads.admitting((context, problem) -> {
                var _ = Payloads.send(context, new DataReply.Failed(problem));
            }));
        }
        router.post(SearchRequest.PATH)
                .handler(payloads.admitting((context, problem) -> NodeServer.send(context.request(), problem)));
        router.route().handler(BodyHandler.create(false).setBodyLimit(MAX_BODY_BYTES));
        router.post(DataRequest.PATH).handler(shards.hops()::time).handler(context -> {
            DataRequest request = NodeServer.body(context, DataRequest.class);
            payloads.reply(context, request.writes(), shards.serve(request));
        });
        router.post(ListRequest.PATH)
                .handler(context ->
                        payloads.reply(context, false, shards.serve(NodeServer.body(context, ListRequest.class))));
        router.post(PortRequest.PATH)
                .handler(context ->
                        NodeServer.reply(context, shards.serve(NodeServer.body(context, PortRequest.class))));
        router.post(SettleRequest.PATH)
                .handler(context ->
                        NodeServer.reply(context, shards.serve(NodeServer.body(context, SettleRequest.class))));
        router.post(SearchRequest.PATH)
                .handler(context -> payloads.replyToSearch(
                        context, shards.indexes().search(NodeServer.body(context, SearchRequest.class))));
        router.get(LiveSecrets.PATH).handler(server.blocking(_ -> link.liveSecrets()));
        router.get(KnownLayouts.PATH).handler(server.blocking(_ -> shards.layouts()));
        answer(router, IndexInspection.PATH, IndexInspection.class, new IndexRehearsal(driver, search)::run);
        answer(router, Checkup.OfStores.PATH, Checkup.OfStores.class, new StoreCheckup(driver, search)::run);
        answer(router, Inspection.OfDataset.PATH, Inspection.OfDataset.class, driver::inspect);
        answer(router, Inspection.OfPlan.PATH, Inspection.OfPlan.class, driver::rehearse);
        answer(router, Inspection.OfAmendment.PATH, Inspection.OfAmendment.class, driver::inspect);
        answer(router, Inspection.OfReattach.PATH, Inspection.OfReattach.class, move -> {
            driver.requireFit(move);
            return Map.of();
        });
        answer(router, Misfits.OfPlan.PATH, Misfits.OfPlan.class, driver::misfits);
        answer(router, Misfits.Noted.PATH, Misfits.Noted.class, driver::misfits);
        answer(router, PlanDraft.Question.PATH, PlanDraft.Question.class, driver::draft);
        answer(router, PlanDraft.Search.PATH, PlanDraft.Search.class, driver::find);
    }

    /** For a controller's question about the stores, which may take long. */
    private <T> void answer(Router router, String path, Class<T> question, Function<T, Object> work) {
        router.post(path).handler(server.blocking(context -> {
            T asked = NodeServer.body(context, question);
            String command = context.request().getParam(CommandRequest.INSPECTED_FOR);
            return command == null ? work.apply(asked) : inspections.answer(command, asked, () -> work.apply(asked));
        }));
    }

    @Override
    public void close() {
        link.close();
        shards.close();
        server.close();
        driver.close();
        search.close();
    }
}
