package dev.twinlane.host;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.ByteStream;
import dev.twinlane.io.MalformedException;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.SSLSocket;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ByteStreamTest extends TwoPeers implements ByteStream.Handler {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();
  @TempDir Path venue;

  @Test
  void bytesPassBothWaysAndTheEndIsTold() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, LOOPBACK)) {
      converse(server, plain(server));
    }
  }

  @Test
  void tlsTakesAHostThatATrustedAuthorityVouchesFor() throws Exception {
    try (ServerSocket server = tlsServer("127.0.0.1")) {
      converse(
          server, new ByteStream.Target("127.0.0.1", server.getLocalPort(), true, trusted(), ""));
    }
  }

  @Test
  void tlsShowsAClientCertificateToAHostThatDemandsOne() throws Exception {
    Certificates.generate(venue, 1, List.of("witness"))
        .issue("venue", List.of("127.0.0.1"), venue, venue);
    Path identity = venue.resolve("both.pem");
    Files.writeString(
        identity,
        Files.readString(CertificateFiles.certificateFile(venue, "witness"))
            + Files.readString(CertificateFiles.keyFile(venue, "witness")));
    SslContext tls =
        SslContextBuilder.forServer(
                CertificateFiles.certificateFile(venue, "venue").toFile(),
                CertificateFiles.keyFile(venue, "venue").toFile())
            .trustManager(CertificateFiles.read(venue, CertificateFiles.AUTHORITY))
            .sslProvider(SslProvider.JDK)
            .build();
    try (var server =
        (SSLServerSocket)
            ((JdkSslContext) tls)
                .context()
                .getServerSocketFactory()
                .createServerSocket(0, 1, LOOPBACK)) {
      server.setNeedClientAuth(true);
      converse(
          server,
          new ByteStream.Target(
              "127.0.0.1", server.getLocalPort(), true, trusted(), identity.toString()));
    }
  }

  @Test
  void tlsRefusesAnotherNameAndAnUnknownAuthority() throws Exception {
    try (ServerSocket server = tlsServer("venue.example")) {
      for (String trusted : List.of(trusted(), "")) {
        open(new ByteStream.Target("127.0.0.1", server.getLocalPort(), true, trusted, ""));
        try (SSLSocket socket = (SSLSocket) server.accept()) {
          socket.startHandshake();
        } catch (IOException refused) {
          // The client's side of it is checked below.
        }
        assertThat(Peer.next(heard)).startsWith("closed: TLS failed");
      }
    }
  }

  @Test
  void refusedConnectionIsToldWithItsCause() throws Exception {
    ByteStream.Target nobody;
    try (ServerSocket server = new ServerSocket(0, 1, LOOPBACK)) {
      nobody = plain(server);
    }
    open(nobody);
    assertThat(Peer.next(heard)).startsWith("closed: Connection refused");
  }

  @Test
  void successiveTurnsGoRoundTheAddressesOfAName() throws Exception {
    InetAddress[] all = {InetAddress.getByName("127.0.0.2"), LOOPBACK};
    ByteStream.Target target = ByteStream.Target.plain("venue", 7900);
    assertThat(List.of(0, 1, 2))
        .map(turn -> SocketStreams.pick(all, target.atTurn(turn)).getAddress())
        .containsExactly(all[0], all[1], all[0]);
  }

  @Test
  void malformedInputClosesOnlyItsStream() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, LOOPBACK)) {
      open(plain(server));
      try (Socket socket = server.accept()) {
        socket.getOutputStream().write('!');
        assertThat(Peer.next(heard)).isEqualTo("open");
        assertThat(Peer.next(heard)).isEqualTo("closed: no shouting");
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
    }
    assertWitnessStillServes();
  }

  @Test
  void peerThatReadsNothingIsDroppedAtTheLimit() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, LOOPBACK)) {
      ByteStream stream = open(plain(server));
      assertThat(Peer.next(heard)).isEqualTo("open");
      UnsafeBuffer mebibyte = new UnsafeBuffer(new byte[1 << 20]);
      for (int i = 0; i < 64; i++) {
        north.run(() -> stream.write(mebibyte, 0, mebibyte.capacity()));
      }
      assertThat(Peer.next(heard)).isEqualTo("closed: the other end fell 16 MiB behind");
    }
  }

  @Override
  public void onOpen(ByteStream stream) {
    heard.add("open");
  }

  @Override
  public void onBytes(ByteStream stream, DirectBuffer buffer, int offset, int length) {
    String text = buffer.getStringWithoutLengthAscii(offset, length);
    MalformedException.check(!text.equals("!"), "no shouting");
    heard.add(text);
    stream.write(buffer, offset, length);
    stream.write(buffer, offset, length);
  }

  @Override
  public void onClose(ByteStream stream, String reason) {
    heard.add("closed: " + reason);
  }

  private void converse(ServerSocket server, ByteStream.Target target) throws Exception {
    open(target);
    try (Socket socket = server.accept()) {
      socket.getOutputStream().write("ab".getBytes(US_ASCII));
      assertThat(socket.getInputStream().readNBytes(4)).asString(US_ASCII).isEqualTo("abab");
    }
    assertThat(List.of(Peer.next(heard), Peer.next(heard), Peer.next(heard)))
        .containsExactly("open", "ab", "closed: the other end closed the connection");
  }

  private ByteStream open(ByteStream.Target target) throws Exception {
    return north.call(() -> north.host.openStream(target, this));
  }

  private static ByteStream.Target plain(ServerSocket server) {
    return ByteStream.Target.plain("127.0.0.1", server.getLocalPort());
  }

  private ServerSocket tlsServer(String host) throws IOException {
    Certificates.generate(venue, 1, List.of()).issue("venue", List.of(host), venue, venue);
    return WebTls.server(venue, "venue")
        .getServerSocketFactory()
        .createServerSocket(0, 1, LOOPBACK);
  }

  private String trusted() throws IOException {
    return Files.readString(CertificateFiles.certificateFile(venue, CertificateFiles.AUTHORITY));
  }
}
