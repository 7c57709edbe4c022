package dev.switchback.router.sql.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import org.jspecify.annotations.Nullable;

/** How much either of a session's connections may have waiting, each way, before its source is no longer read. */
public final class Buffers {
    static final int FULL_BYTES = 32 << 10;

    private static final int FIRST_BYTES = 512;
    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(FULL_BYTES / 2, FULL_BYTES);

    private Buffers() {}

    public static void bound(Channel channel) {
        // One read at a time, so that what it brings is passed on, or pushes back, before the next.
        RecvByteBufAllocator reads = new AdaptiveRecvByteBufAllocator(FIRST_BYTES, FIRST_BYTES, FULL_BYTES);
        channel.config().setRecvByteBufAllocator(reads).setWriteBufferWaterMark(WATER_MARK);
    }

    static ByteBuf fresh(Channel channel) {
        return channel.alloc().ioBuffer(FIRST_BYTES);
    }

    public static long unsentBytes(Channel channel, @Nullable ByteBuf unwritten) {
        long queued = channel.isWritable()
                ? FULL_BYTES + 1 - channel.bytesBeforeUnwritable()
                : channel.isActive() ? FULL_BYTES / 2 + channel.bytesBeforeWritable() : 0;
        return Math.max(0, queued) + (unwritten == null ? 0 : unwritten.capacity());
    }
}
