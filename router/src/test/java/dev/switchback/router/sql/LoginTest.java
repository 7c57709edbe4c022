package dev.switchback.router.sql;

import static dev.switchback.router.sql.RawClient.query;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.node.NodeTls;
import dev.switchback.pgwire.WireException;
import dev.switchback.protocol.ProblemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Passwords, TLS and cancels. */
class LoginTest extends PortFixture {
    private static final String OWNER = StandInStore.SERVER.owner();

    @TempDir
    Path folder;

    private NodeTls certificates() throws Exception {
        Process making = new ProcessBuilder("../bin/make-certs", folder.toString(), "127.0.0.1")
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        assertThat(making.waitFor()).isZero();
        return new NodeTls(folder.resolve("127.0.0.1.pem"), folder.resolve("127.0.0.1.key"), folder.resolve("ca.pem"));
    }

    private static void assertRefused(SqlPort to, String password, String settings) {
        String url = "jdbc:postgresql://127.0.0.1:" + to.address().getPort() + "/notes?" + settings;
        assertThatThrownBy(() -> DriverManager.getConnection(url, OWNER, password))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        refusal -> assertThat(refusal.getSQLState()).isEqualTo("28P01"));
    }

    @Test
    void theServerAsksAfterTheRoutersMachineAlsoAfterAReset() {
        try (RawClient client = client()) {
            client.ask("DISCARD ALL");

            assertThat(client.ask("SHOW tcp_keepalives_idle")).contains("D:10 ");
        }
    }

    @Test
    void theStoreJudgesThePassword() {
        assertRefused(port, "wrong", "");
        assertThat(port.sessions()).isEmpty();
    }

    @Test
    void aNameThatLeadsNowhereIsRefused() {
        assertThatThrownBy(() -> new RawClient(port.address().getPort(), "other"))
                .isInstanceOfSatisfying(
                        WireException.class,
                        refusal -> assertThat(refusal.diagnostic().code()).isEqualTo("3D000"));
    }

    @Test
    void theStoreIsToldThatThisIsThePort() {
        try (RawClient client = client()) {
            client.ask("DISCARD ALL");

            assertThat(client.ask("SELECT current_setting('switchback.port') || current_setting('switchback.dataset')"))
                    .contains("D:onnotes");
        }
    }

    @Test
    void aClientCanVerifyTheRouter() throws Exception {
        SqlPort secured = startPort(certificates(), Map.of());

        try (Connection connection = jdbc(secured, "sslmode=verify-full&sslrootcert=" + folder.resolve("ca.pem"))) {
            assertThat(connection.isValid(60)).isTrue();
        }
    }

    @Test
    void aListedRoleLogsInByScramWithChannelBinding() throws Exception {
        SqlPort secured = startPort(certificates(), Map.of(OWNER, StandInStore.SERVER.ownerPassword()));

        for (String settings : new String[] {"sslmode=require&channelBinding=require", "sslmode=disable"}) {
            try (Connection connection = jdbc(secured, settings)) {
                assertThat(connection.isValid(60)).isTrue();
            }
            assertRefused(secured, "wrong", settings);
        }
    }

    @Test
    void aListedPasswordMustStillBeTheStores() {
        assertRefused(startPort(null, Map.of(OWNER, "outdated")), "outdated", "");
    }

    @Test
    void aPasswordFileIsReadAsPgBouncerReadsIt() throws Exception {
        Path file = Files.writeString(
                folder.resolve("users"), "\uFEFF; roles\r\n\r\n\"app\" \"a \"\"b\"\" é\"\r\n \"Bo\"\t\"x\" \"\"\r\n");

        assertThat(PasswordFile.read(file)).isEqualTo(Map.of("app", "a \"b\" é", "Bo", "x"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"app:hunter2", "\"app\" \"SCRAM-SHA-256$4096:hunter2\"", "\"one\" \"hunter2\""})
    void aBadLineIsNamedAndNotShown(String line) throws Exception {
        Path file = Files.writeString(folder.resolve("users"), "\"one\" \"x\"\n" + line);

        assertThatThrownBy(() -> PasswordFile.read(file))
                .isInstanceOf(ProblemException.class)
                .hasMessageContaining("line 2")
                .hasMessageNotContaining("hunter2");
    }

    @Test
    void aCancelFindsItsSessionAfterAHandoffAndThroughAnotherRouter() throws Exception {
        SqlPort other = startPort(null, Map.of());
        router.peers.add(port);
        try (RawClient client = client()) {
            client.ask("SELECT 1");
            handOff("NEW");
            for (SqlPort asked : new SqlPort[] {port, other}) {
                client.send(query("SELECT pg_sleep(100)"));
                await(() -> store.hasSessionWaitingFor("PgSleep"));
                client.cancelAt(asked.address().getPort(), 1);
                assertThat(store.hasSessionWaitingFor("PgSleep")).isTrue();

                client.cancelAt(asked.address().getPort(), 0);
                assertThat(client.read()).isEqualTo("T E:57014 Z:I");
            }
        }
        assertThat(router.calls).contains("cancel for " + router.ownNumber());
    }

    /** The wildcard address leads to the test's own server, and is not a loopback address. */
    @Test
    void withNoSslModeOnlyAStoreOnLoopbackIsGivenThePassword() throws SQLException {
        router.route(withNoSslMode(store.at("localhost")));
        jdbc(port, "").close();

        router.route(withNoSslMode(store.at("0.0.0.0")));
        assertThatThrownBy(() -> jdbc(port, "").close()).hasMessageContaining("set PGSSLMODE for this router");
    }

    private Destination withNoSslMode(Destination usual) {
        Destination.Server server = new Destination.Server(usual.server().hosts(), store.name, "", "");
        return new Destination(usual.name(), server, usual.enterSql(), Map.of());
    }
}
