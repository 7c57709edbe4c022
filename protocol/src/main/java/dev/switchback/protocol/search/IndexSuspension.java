package dev.switchback.protocol.search;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;

/**
 * The latest step that took a layout out, or began to bring it back. Either one bars searches of it, until it has been
 * sent all that was written before a lifted one.
 *
 * @param lifted writers wait for the layout again
 */
public record IndexSuspension(LayoutId layout, Epoch epoch, boolean lifted) {}
