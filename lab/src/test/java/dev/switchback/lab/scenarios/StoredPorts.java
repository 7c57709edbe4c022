package dev.switchback.lab.scenarios;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Ports of its own for a fleet that a release has stored. Its controllers' files name the ports from 9301 on. They are given another
 * hundred, so that no length changes. This listens on that hundred's first port, which keeps other runs out of it.
 */
record StoredPorts(ServerSocket guard) implements AutoCloseable {
    private static final String HOST = "127.0.0.1:";
    private static final int STORED_HUNDRED = 93;
    private static final int MOST_PORTS = 30;
    private static final String LOG_HEADER = "RaftLog1";

    /** No other fleet takes a port of four digits. */
    static StoredPorts claim() throws IOException {
        List<Integer> hundreds =
                new ArrayList<>(IntStream.range(20, 100).boxed().toList());
        Collections.shuffle(hundreds);
        for (int hundred : hundreds) {
            try {
                StoredPorts claimed = new StoredPorts(listen(100 * hundred));
                if (claimed.areFree()) {
                    return claimed;
                }
                claimed.close();
            } catch (BindException _) {
                // Another run has it.
            }
        }
        throw new BindException("no hundred of ports is free");
    }

    /** The first is number 1. */
    int port(int number) {
        return guard.getLocalPort() + number;
    }

    void copy(Path stored, Path to) throws IOException {
        if (Files.isDirectory(stored)) {
            Files.createDirectories(to);
            return;
        }
        String text =
                Files.readString(stored, ISO_8859_1).replace(HOST + STORED_HUNDRED, HOST + guard.getLocalPort() / 100);
        byte[] bytes = text.getBytes(ISO_8859_1);
        if (text.startsWith(LOG_HEADER)) {
            sumAgain(ByteBuffer.wrap(bytes).position(LOG_HEADER.length()));
        }
        Files.write(to, bytes);
    }

    /** Each entry of a Ratis log is its length as a varint, its bytes, and a checksum of both. Zeros fill the rest. */
    private static void sumAgain(ByteBuffer log) {
        while (log.hasRemaining() && log.get(log.position()) != 0) {
            int start = log.position();
            int length = 0;
            int shift = 0;
            for (byte part = -1; part < 0; shift += 7) {
                part = log.get();
                length |= (part & 0x7f) << shift;
            }
            log.position(log.position() + length);
            CRC32C sum = new CRC32C();
            sum.update(log.slice(start, log.position() - start));
            log.putInt((int) sum.getValue());
        }
    }

    private boolean areFree() throws IOException {
        for (int number = 1; number <= MOST_PORTS; number++) {
            try {
                listen(port(number)).close();
            } catch (BindException _) {
                return false;
            }
        }
        return true;
    }

    private static ServerSocket listen(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }

    @Override
    public void close() throws IOException {
        guard.close();
    }
}
