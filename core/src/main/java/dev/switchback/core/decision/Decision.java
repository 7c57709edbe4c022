package dev.switchback.core.decision;

import dev.switchback.core.state.Event;
import java.util.List;

/** The events to commit, if any, and what to answer once they are. */
public record Decision(List<Event> events, Outcome outcome) {}
