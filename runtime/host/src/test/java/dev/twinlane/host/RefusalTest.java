package dev.twinlane.host;

import static dev.twinlane.host.Peer.next;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Versions;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each mistake raises an alarm that names it, and leaves the listener serving. */
class RefusalTest extends TwoPeers {
  private static final byte[] HELLO = new Greeting.Hello(CLUSTER, "witness", "record").toFrame();

  @TempDir Path other;

  @Test
  void anotherClustersCertificate() throws Exception {
    Certificates.generate(other, 8, List.of("north.log"));
    try (Peer stranger = new Peer(new Identity(other, 8, "north.log"), "north.log/0")) {
      stranger.dial(witness.address, "witness", "record", stranger);
      assertThat(next(stranger.closed)).contains("not a valid one of this cluster");
      assertThat(next(stranger.alarms)).contains("witness at " + witness.address);
    }
    assertThat(next(witness.alarms)).contains("certificate");
    assertThat(witness.opened).isEmpty();
    assertWitnessStillServes();
  }

  @Test
  void aDialerThatTrustsTheClusterButIsNotOfIt() throws Exception {
    Certificates.generate(other, 8, List.of("north.log"));
    var context =
        SslContextBuilder.forClient()
            .keyManager(
                other.resolve("north.log.crt").toFile(), other.resolve("north.log.key").toFile())
            .trustManager(certificates.resolve("ca.crt").toFile())
            .endpointIdentificationAlgorithm(null)
            .build();
    sendUntilClosed(
        context.newHandler(UnpooledByteBufAllocator.DEFAULT), framed(HELLO.length, HELLO));
    assertThat(next(witness.alarms)).contains("certificate");
    assertThat(witness.opened).isEmpty();
    assertWitnessStillServes();
  }

  @Test
  void aCertificateThatIsRevokedWhileItsLinkIsOpen() throws Exception {
    Identity own = identity("witness");
    try (Peer strict = new Peer(own, "witness")) {
      north.open(strict, "record");
      own.revoke(
          List.of(CertificateFiles.serial(CertificateFiles.read(certificates, "north.log"))));
      assertThat(next(strict.closed)).isEqualTo("this certificate of north.log is revoked");
      next(north.closed);
      north.dial(strict.address, "witness", "record", north);
      assertThat(next(north.closed)).contains("refused: this certificate of north.log is revoked");
    }
    assertWitnessStillServes();
  }

  @Test
  void anEndpointWithNoAddress() throws Exception {
    north.dial(null, "north.worker9/0", "record", north);
    assertThat(next(north.closed)).contains("does not list it");
    assertWitnessStillServes();
  }

  @Test
  void anotherClusterId() throws Exception {
    try (Peer confused = new Peer(new Identity(certificates, 8, "north.log"), "north.log/0")) {
      assertRefused(confused, "witness", "record", "cluster 8 dialed cluster 7");
    }
  }

  @Test
  void anotherEndpointOfTheSameNode() throws Exception {
    assertRefused(north, "witness/1", "record", "a call for witness/1 reached witness");
  }

  @Test
  void anUnknownService() throws Exception {
    assertRefused(north, "witness", "nothing", "witness has no service nothing");
  }

  @Test
  void aNodeThatTheServiceDoesNotAdmit() throws Exception {
    witness.run(() -> witness.host.network().listen("admin", "operator"::equals, witness));
    assertRefused(north, "witness", "admin", "north.log may not use the service admin");
  }

  @Test
  void anotherNodeAtTheAddress() throws Exception {
    north.dial(witness.address, "south.log/0", "record", north);
    assertThat(next(north.alarms)).contains("south.log/0").endsWith("there names witness");
    next(north.closed);
    assertWitnessStillServes();
  }

  @Test
  void anotherWireVersion() throws Exception {
    byte[] hello = HELLO.clone();
    hello[0] = 99;
    assertAlarmAfter(framed(hello.length, hello), "wire version 99 cannot talk to 4");
  }

  @Test
  void aReleaseThatSharesNoClusterVersion() throws Exception {
    byte[] hello =
        new Greeting.Hello(CLUSTER, "witness", "record", new Versions("9.0.0", 90, 91)).toFrame();
    assertAlarmAfter(
        framed(hello.length, hello),
        "(versions 90 to 91), which shares no cluster version with "
            + Versions.OWN.describe()
            + " at witness");
  }

  @Test
  void anOversizedGreeting() throws Exception {
    assertAlarmAfter(framed(5000, HELLO), "a frame of 5000 bytes is over the limit of 4096");
  }

  @Test
  void anOversizedFrame() throws Exception {
    ByteBuffer bytes = ByteBuffer.allocate(HELLO.length + 8).order(ByteOrder.LITTLE_ENDIAN);
    bytes.put(framed(HELLO.length, HELLO)).putInt(-1);
    assertAlarmAfter(bytes.array(), "a frame of 4294967295 bytes is over the limit of 16777216");
  }

  @Test
  void aFrameThatTheAgentFindsMalformed() throws Exception {
    LinkHandler picky =
        new LinkHandler() {
          @Override
          public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
            throw new MalformedException("no such tag");
          }

          @Override
          public void onClose(Link link) {
            witness.onClose(link);
          }
        };
    witness.run(() -> witness.host.network().listen("picky", node -> true, picky));
    north.send(north.open(witness, "picky"), (byte) 1);
    assertThat(next(witness.alarms))
        .isEqualTo("closed the link from north.log at 127.0.0.1: no such tag");
    next(witness.closed);
    next(north.closed);
    assertWitnessStillServes();
  }

  @Test
  void plainTextAlarmsOnceHoweverOftenItComes() throws Exception {
    for (int i = 0; i < 5; i++) {
      try (Socket socket = new Socket(witness.address.host(), witness.address.port())) {
        socket.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(StandardCharsets.UTF_8));
        socket.getInputStream().readAllBytes();
      }
    }
    assertWitnessStillServes();
    assertThat(witness.alarms).singleElement().asString().endsWith("it does not speak TLS");
  }

  @Test
  void mixedUpFilesAreNamedBeforeAnythingStarts() throws Exception {
    Certificates.generate(other, CLUSTER, List.of("north.log", "witness"));
    assertThatThrownBy(() -> new Identity(other, CLUSTER, "south.log"))
        .isInstanceOf(BadInputException.class)
        .hasMessageEndingWith("south.log.crt: no such file or directory");
    assertBadAfterCopying(
        other.resolve("north.log.key"), "witness.key", "witness.key: it is not a valid key");
    assertBadAfterCopying(
        certificates.resolve("witness.crt"), "witness.crt", "it is not valid under");
    assertBadAfterCopying(
        other.resolve("north.log.crt"), "witness.crt", "it names north.log, not witness");
    assertBadAfterCopying(
        other.resolve("north.log.key"), "ca.crt", "ca.crt: it is not a valid certificate");
  }

  @Test
  void hostNameThatDoesNotResolveYetIsNoMistakeOfTheUsers() throws Exception {
    CompletableFuture<Throwable> stopped = new CompletableFuture<>();
    // The JDK refuses this name itself, so no name server is asked.
    Address nowhere = new Address("[not an address]", 7000);
    HostConfig config =
        new HostConfig(
            "witness",
            new Identity(certificates, CLUSTER, "witness"),
            nowhere,
            name -> null,
            false,
            alarm -> {},
            stopped::complete);
    try (Host unused = Host.start(config, host -> nowNs -> Long.MAX_VALUE)) {
      assertThat(stopped.get()).hasMessageContaining("the host name is unknown");
      assertThat(Failures.exitCode(stopped.get())).isEqualTo(1);
    }
  }

  private void assertBadAfterCopying(Path from, String to, String message) throws IOException {
    Files.copy(from, other.resolve(to), StandardCopyOption.REPLACE_EXISTING);
    assertThatThrownBy(() -> new Identity(other, CLUSTER, "witness"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(message);
  }

  private void assertRefused(Peer dialer, String endpoint, String service, String why)
      throws Exception {
    dialer.dial(witness.address, endpoint, service, dialer);
    assertThat(next(dialer.closed)).isEqualTo("refused: " + why);
    assertThat(next(dialer.alarms)).endsWith(why);
    assertThat(next(witness.alarms)).endsWith(why);
    assertThat(witness.opened).isEmpty();
    assertWitnessStillServes();
  }

  private void assertAlarmAfter(byte[] bytes, String why) throws Exception {
    sendUntilClosed(
        identity("north.log").newHandler(UnpooledByteBufAllocator.DEFAULT, true), bytes);
    assertThat(next(witness.alarms)).endsWith(why);
    assertWitnessStillServes();
  }

  private static byte[] framed(int claimedLength, byte[] body) {
    return ByteBuffer.allocate(4 + body.length)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(claimedLength)
        .put(body)
        .array();
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void sendUntilClosed(SslHandler tls, byte[] bytes) throws InterruptedException {
    EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try {
      Bootstrap client = new Bootstrap().group(group).channel(NioSocketChannel.class).handler(tls);
      Channel channel =
          client.connect(witness.address.host(), witness.address.port()).sync().channel();
      channel
          .pipeline()
          .addLast(
              new ChannelInboundHandlerAdapter() {
                @Override
                public void exceptionCaught(ChannelHandlerContext context, Throwable refusal) {
                  context.close();
                }
              });
      channel.writeAndFlush(Unpooled.wrappedBuffer(bytes));
      assertThat(channel.closeFuture().await(Peer.PATIENCE_SECONDS, TimeUnit.SECONDS)).isTrue();
    } finally {
      group.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
  }
}
