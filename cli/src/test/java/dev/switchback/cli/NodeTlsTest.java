package dev.switchback.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.node.NodeTls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which certificates a node starts with, and what it says of the others before it listens. */
class NodeTlsTest extends CliFixture {
    @TempDir
    static Path certificates;

    @BeforeAll
    static void makeCertificates() throws IOException, InterruptedException {
        String script = """
                "$0" . 127.0.0.1 localhost; "$0" other 127.0.0.1
                issue() { name=$1; shift; openssl req -x509 -config /dev/null -newkey rsa:2048 -nodes -subj /CN=$name \
                  -keyout $name.key -out $name.pem "$@"; }
                by_ca="-CA ca.pem -CAkey ca.key"; host="-addext subjectAltName=IP:127.0.0.1"
                issue server $by_ca $host -addext extendedKeyUsage=serverAuth
                issue middle $by_ca -addext basicConstraints=CA:TRUE
                issue chain -CA middle.pem -CAkey middle.key $host; cat middle.pem >> chain.pem
                openssl rsa -in chain.key -traditional -out chain.tmp; mv chain.tmp chain.key
                openssl ec -in 127.0.0.1.key -out sec1.key; cp 127.0.0.1.pem sec1.pem
                for kind in pem key; do
                  printf '\\357\\273\\277' > windows.$kind; sed 's/$/\\r/' 127.0.0.1.$kind >> windows.$kind
                  cat 127.0.0.1.key 127.0.0.1.pem > both.$kind
                done
                openssl pkey -in 127.0.0.1.key -aes256 -passout pass:secret -out locked.key
                openssl req -new -config /dev/null -key 127.0.0.1.key -subj /CN=expired $host |
                  openssl x509 -req $by_ca -copy_extensions copy -days 0 -out expired.pem
                """;
        String maker = Path.of("../bin/make-certs").toAbsolutePath().toString();
        Path said = certificates.resolve("output");
        Process making = new ProcessBuilder("sh", "-ec", script, maker)
                .directory(certificates.toFile())
                .redirectErrorStream(true)
                .redirectOutput(said.toFile())
                .start();
        int exitCode = making.waitFor();
        assertThat(exitCode).as(Files.readString(said)).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"127.0.0.1", "chain", "sec1", "windows", "both"})
    void ordinaryPemFilesServe(String name) {
        new NodeTls(
                        certificates.resolve(name + ".pem"),
                        certificates.resolve(name + ".key"),
                        certificates.resolve("ca.pem"))
                .requireValidFor("127.0.0.1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            localhost.pem       | localhost.key       | matching IP address 127.0.0.1
            127.0.0.1.pem       | localhost.key       | would refuse
            other/127.0.0.1.pem | other/127.0.0.1.key | would refuse
            server.pem          | server.key          | would refuse
            expired.pem         | 127.0.0.1.key       | would refuse
            127.0.0.1.pem       | locked.key          | with no passphrase
            127.0.0.1.key       | 127.0.0.1.pem       | must hold certificates
            127.0.0.1.pem       | missing.key         | no such file
            """)
    void aCertificateThatPeersWouldRefuseStopsTheNode(String certificate, String key, String says) throws IOException {
        variables.put("SWITCHBACK_TLS_CA", certificates.resolve("ca.pem").toString());
        variables.put("SWITCHBACK_TLS_CERT", certificates.resolve(certificate).toString());
        variables.put("SWITCHBACK_TLS_KEY", certificates.resolve(key).toString());
        Run run = run("router --name r --controllers " + controller.url().replace("http", "https"));
        assertThat(run.exitCode()).isEqualTo(1);
        assertThat(run.err())
                .contains(says)
                .doesNotContain(Files.readAllLines(certificates.resolve("127.0.0.1.key"))
                        .get(2));
    }

    @Test
    void withoutTlsANodeStaysOnLoopback() {
        String controller = "controller --name c --data " + dir.resolve("data");
        expectMisuse("router --name r --listen 0.0.0.0:7410", "beyond loopback only with TLS");
        expectMisuse("agent --name a --listen http://[::]:7420", "beyond loopback only with TLS");
        expectMisuse(controller + " --peers c=0.0.0.0:7401", "--peers names 0.0.0.0");
    }

    @Test
    void tlsIsAllOrNothing() {
        String ca = " --tls-ca " + certificates.resolve("ca.pem");
        expectMisuse("router --name r --listen https://127.0.0.1:7410", "needs --tls-cert");
        expectMisuse("router --name r" + ca, "together");
        expectMisuse("router --name r --tls-cert c --tls-key k" + ca, "must begin with https://");
    }

    private void expectMisuse(String commandLine, String says) {
        Run run = run(commandLine);
        assertThat(run.exitCode()).isEqualTo(2);
        assertThat(run.err()).contains(says);
    }
}
