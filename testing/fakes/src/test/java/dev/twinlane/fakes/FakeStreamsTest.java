package dev.twinlane.fakes;

import static dev.twinlane.fakes.World.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Agent;
import dev.twinlane.io.ByteStream;
import dev.twinlane.io.Environment;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class FakeStreamsTest {
  private static final int PORT = 7900;
  private static final String LINE = "0123456789";
  private static final int LINES = 50;

  private final World world = new World(1);
  private final FakeEndpoint<End> venue = world.start("venue", End::new);
  private final FakeEndpoint<End> client = world.start("client", End::new);

  @Test
  void bytesWaitOutACutAndArriveInOtherPieces() {
    connect(PORT);
    world.network().cut("client", "venue");
    for (int i = 0; i < LINES; i++) {
      client.call(End::writeLine);
    }
    world.runFor(SECOND_NS);
    assertThat(venue.agent().pieces).isEmpty();
    world.network().healAll();
    world.runFor(SECOND_NS);
    assertThat(String.join("", venue.agent().pieces)).isEqualTo(LINE.repeat(LINES));
    assertThat(venue.agent().pieces).hasSizeGreaterThan(LINES);
  }

  @Test
  void portThatNobodyServesIsRefused() {
    connect(PORT + 1);
    assertThat(client.agent().opened).isEmpty();
    assertThat(client.agent().closes).isEqualTo(1);
  }

  private void connect(int port) {
    client.call(end -> end.environment.openStream(ByteStream.Target.plain("venue", port), end));
    world.runFor(SECOND_NS);
  }

  private static final class End implements Agent, ByteStream.Handler {
    final Environment environment;
    final List<ByteStream> opened = new ArrayList<>();
    final List<String> pieces = new ArrayList<>();
    int closes;

    End(Environment environment) {
      this.environment = environment;
      FakeStreams.listen(environment, PORT, this);
    }

    void writeLine() {
      opened.get(0).write(new UnsafeBuffer(LINE.getBytes(StandardCharsets.US_ASCII)), 0, 10);
    }

    @Override
    public long poll(long nowNs) {
      return Long.MAX_VALUE;
    }

    @Override
    public void onOpen(ByteStream stream) {
      opened.add(stream);
    }

    @Override
    public void onBytes(ByteStream stream, DirectBuffer buffer, int offset, int length) {
      pieces.add(buffer.getStringWithoutLengthAscii(offset, length));
    }

    @Override
    public void onClose(ByteStream stream, String reason) {
      closes++;
    }
  }
}
