package dev.switchback.protocol.orders;

import dev.switchback.protocol.Epoch;

/** A place in each journal of a link, under one readmit. A disk that has this mark holds every write that came before it. */
public record LinkMark(Epoch readmit, long inOld, long inNew) {
    /** Of a disk that has none. */
    public static final LinkMark NONE = new LinkMark(Epoch.NONE, 0, 0);

    public boolean reaches(LinkMark other) {
        return readmit.equals(other.readmit)
                ? inOld >= other.inOld && inNew >= other.inNew
                : readmit.isAfter(other.readmit);
    }
}
