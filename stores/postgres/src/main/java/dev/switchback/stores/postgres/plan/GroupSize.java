package dev.switchback.stores.postgres.plan;

import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * What moving a group will take. Its tables move as they are, so no record is rehearsed, and this goes by their files and by how fast
 * the old server reads some rows of the largest. The constants are from journal/estimating-a-group.md.
 *
 * @param seconds until it is verified, on servers with processors to spare
 */
record GroupSize(long bytes, long seconds) {
    private static final int TABLES_SAMPLED = 16;
    private static final long SAMPLE_BYTES = 2 << 20;
    private static final long ROWS_OF_AN_UNCOUNTED_TABLE = 1000;

    /** A row's pointer and alignment, beside the header that its size includes. */
    private static final int BYTES_BESIDE_A_ROW = 8;

    private static final double SECONDS_TO_START = 5;
    private static final double SECONDS_FOR_A_TABLE = 0.09;

    /** How many times as long as one reading the copy, the indexes and verification take together. */
    private static final double READINGS = 10;

    record Files(String name, long tableBytes, long indexBytes, long rows) {}

    record Sample(long rows, long bytes, double seconds) {}

    static GroupSize of(Session session, List<String> tables) {
        SqlTemplate template = new SqlTemplate().with("tables", Sql.textArray(tables));
        List<Files> all = session.records(template.render("plan/group_size#files"), Files.class);
        double bytes = 0;
        double readSeconds = 0;
        double secondsForAByte = 0;
        for (int i = 0; i < all.size(); i++) {
            Files files = all.get(i);
            double live = files.tableBytes();
            Sample sample = i < TABLES_SAMPLED && live > SAMPLE_BYTES ? sample(session, files) : null;
            if (sample != null && sample.rows() > 0) {
                double rowBytes = (double) sample.bytes() / sample.rows() + BYTES_BESIDE_A_ROW;
                // Dead rows and free space are not copied.
                live = files.rows() > 0 ? Math.min(live, files.rows() * rowBytes) : live;
                secondsForAByte = sample.seconds() / sample.rows() / rowBytes;
            }
            bytes += live + files.indexBytes() * (files.tableBytes() == 0 ? 1 : live / files.tableBytes());
            readSeconds += live * secondsForAByte;
        }
        return new GroupSize(Math.round(bytes), (long)
                Math.ceil(SECONDS_TO_START + SECONDS_FOR_A_TABLE * all.size() + READINGS * readSeconds));
    }

    /** The quicker of two tries, since one may meet a cold cache or a busy moment. */
    private static Sample sample(Session session, Files files) {
        long rows = files.rows() == 0
                ? ROWS_OF_AN_UNCOUNTED_TABLE
                : Math.max(1, (long) ((double) files.rows() * SAMPLE_BYTES / files.tableBytes()));
        String query =
                new SqlTemplate().with("table", files.name()).with("rows", rows).render("plan/group_size#sample");
        return Stream.generate(() -> session.records(query, Sample.class).getFirst())
                .limit(2)
                .min(Comparator.comparingDouble(Sample::seconds))
                .orElseThrow();
    }
}
