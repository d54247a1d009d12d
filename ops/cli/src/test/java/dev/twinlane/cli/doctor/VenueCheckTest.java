package dev.twinlane.cli.doctor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.host.CertificateFiles;
import dev.twinlane.host.Certificates;
import dev.twinlane.host.Identity;
import dev.twinlane.host.WebTls;
import dev.twinlane.io.ByteStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import javax.net.ssl.SSLServerSocket;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VenueCheckTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"TLSv1.3, true, FAIL", "TLSv1.2, true, FAIL", "TLSv1.3, false, OK"})
  void aVenueThatDemandsAClientCertificateFailsANodeWithNone(
      String protocol, boolean demands, Finding.Verdict verdict) throws Exception {
    Certificates.generate(directory, 1, List.of("north.log"))
        .issue("venue", List.of("127.0.0.1"), directory, directory);
    try (var server =
        (SSLServerSocket)
            WebTls.server(directory, "venue")
                .getServerSocketFactory()
                .createServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      server.setEnabledProtocols(new String[] {protocol});
      server.setNeedClientAuth(demands);
      new Thread(new FutureTask<>(() -> awaitLogon(server))).start();
      String trusted =
          Files.readString(CertificateFiles.certificateFile(directory, CertificateFiles.AUTHORITY));

      Finding finding =
          new VenueCheck(
                  "broker",
                  new ByteStream.Target("127.0.0.1", server.getLocalPort(), true, trusted, ""))
              .connect("north.log", new Identity(directory, 1, "north.log"));

      assertThat(finding.verdict()).as("%s", finding).isEqualTo(verdict);
      assertThat(finding.toString().contains("venue-broker.pem")).isEqualTo(demands);
    }
  }

  private static int awaitLogon(SSLServerSocket server) throws Exception {
    try (Socket socket = server.accept()) {
      return socket.getInputStream().read();
    }
  }
}
