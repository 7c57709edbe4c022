package dev.switchback.router.port;

import dev.switchback.protocol.data.SettleRequest;

/** One link of a dataset, or outside a move one shard. */
record LinkOf(String dataset, int link) {
    LinkOf(SettleRequest request) {
        this(request.dataset(), request.part().shard());
    }
}
