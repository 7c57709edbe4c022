package dev.switchback.router;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.nio.charset.StandardCharsets;

/** What a client sends that no library would. */
public final class RawHttp2 {
    private RawHttp2() {}

    /** GETs with no token, and no window for their replies. */
    public static byte[] requests(String path, boolean end, int streams) {
        ByteBuf frames = Unpooled.buffer().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
        Http2CodecUtil.writeFrameHeader(frames, 6, Http2FrameTypes.SETTINGS, new Http2Flags(), 0);
        frames.writeShort(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE).writeInt(0);
        // HPACK for GET, http, the authority x, and the path.
        byte[] headers =
                ("\u0082\u0086\u0001\u0001x\u0004" + (char) path.length() + path).getBytes(StandardCharsets.ISO_8859_1);
        Http2Flags flags = new Http2Flags().endOfHeaders(true).endOfStream(end);
        for (int stream = 0; stream < streams; stream++) {
            Http2CodecUtil.writeFrameHeader(frames, headers.length, Http2FrameTypes.HEADERS, flags, 2 * stream + 1);
            frames.writeBytes(headers);
        }
        return ByteBufUtil.getBytes(frames);
    }
}
