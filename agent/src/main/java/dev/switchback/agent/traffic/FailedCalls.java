package dev.switchback.agent.traffic;

import dev.switchback.protocol.data.DataReply;
import dev.switchback.stores.api.StoreException;

/** What a client is told when the store's call for it has failed. */
final class FailedCalls {
    private FailedCalls() {}

    static boolean isTooLarge(StoreException e) {
        return e.code().equals(StoreException.TOO_LARGE);
    }

    static DataReply ofRead(StoreException e) {
        if (isTooLarge(e)) {
            return DataReply.failed(502, "reply_too_large", e.getMessage());
        }
        return e.kind() == StoreException.Kind.LOST
                ? DataReply.failed(503, "store_unreachable", e.getMessage())
                : ofWrite(e);
    }

    static DataReply ofWrite(StoreException e) {
        return switch (e.kind()) {
            case REJECTED ->
                DataReply.failed(
                        switch (e.code()) {
                            case "bad_key" -> 400;
                            case StoreException.TOO_LARGE -> 413;
                            case "unique_violation", "foreign_key_violation" -> 409;
                            default -> 422;
                        },
                        e.code(),
                        e.writersMessage());
            case LOST -> DataReply.failed(504, e.code(), e.getMessage());
            case UNREACHABLE, CONTENDED, NOT_READY -> DataReply.failed(503, e.code(), e.getMessage());
            case FAILED -> DataReply.failed(503, "store_error", e.getMessage());
        };
    }
}
