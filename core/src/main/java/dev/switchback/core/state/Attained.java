package dev.switchback.core.state;

import dev.switchback.protocol.orders.LinkMark;
import org.jspecify.annotations.Nullable;

/**
 * What a link has reported that its stores hold, and so what their disks must show after a restart.
 *
 * @param oldFingerprint present if the old tables have changed past our triggers. Only a disk that has this fingerprint, or a
 *     whole copy, holds that change.
 */
public record Attained(LinkMark mark, @Nullable String oldFingerprint) {
    public static final Attained NOTHING = new Attained(LinkMark.NONE, null);
}
