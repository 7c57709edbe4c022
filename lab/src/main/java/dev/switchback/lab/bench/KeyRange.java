package dev.switchback.lab.bench;

import dev.switchback.lab.data.Employees;

/** The ids above {@code after}, up to {@code last}. */
record KeyRange(long after, long last) {
    /** One of {@code streams} equal shares of the loaded ids. The last also takes every id inserted since. */
    static KeyRange share(Employees employees, int stream, int streams) {
        long count = employees.count();
        return new KeyRange(
                count * stream / streams, stream == streams - 1 ? Long.MAX_VALUE : count * (stream + 1) / streams);
    }

    String condition() {
        return "id > " + after + " AND id <= " + last;
    }
}
