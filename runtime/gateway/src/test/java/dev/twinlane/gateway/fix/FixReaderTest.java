package dev.twinlane.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.fakes.HangGuard;
import dev.twinlane.fakes.fix.FakeFixMessage;
import dev.twinlane.io.MalformedException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FixReaderTest {
  private static final String SOUND =
      new String(new FakeFixMessage("35=0|34=1|").toBytes(), StandardCharsets.ISO_8859_1);

  private final FixReader reader = new FixReader(FixVersion.FIX_4_4, 16, 64);
  private final List<String> read = new ArrayList<>();

  private void read(String text) {
    byte[] bytes = text.replace('|', '\u0001').getBytes(StandardCharsets.ISO_8859_1);
    reader.read(
        new UnsafeBuffer(bytes),
        0,
        bytes.length,
        message -> read.add(new String(reader.raw(), StandardCharsets.ISO_8859_1)));
  }

  @Test
  void messagesComeWholeHoweverTheirBytesAreCut() {
    (SOUND + SOUND).chars().forEach(character -> read(Character.toString(character)));
    assertThat(read).containsExactly(SOUND, SOUND);
  }

  @Test
  void aMessageWithAWrongChecksumIsPassedOver() {
    read(SOUND.replace("34=1", "34=2") + SOUND);
    assertThat(read).containsExactly(SOUND);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "14=7|354=9|355=a|39=8|bc|",
        "354=3|355=a|b|14=7|",
        "95=7|96=|14=99||14=7|",
        "354=12|355=|95=9|96=abc|14=7|"
      })
  void dataMayHoldSeparators(String fields) {
    byte[] bytes = new FakeFixMessage("35=8|34=1|" + fields).toBytes();
    reader.read(
        new UnsafeBuffer(bytes),
        0,
        bytes.length,
        message -> read.add(new Fields(message).text(Tags.CUM_QTY)));
    assertThat(read).containsExactly("7");

    read(new String(bytes, StandardCharsets.ISO_8859_1).replace("34=1", "34=2"));
    assertThat(read).hasSize(1);
  }

  /** A length that is negative as an int can send the parser back a message, for ever. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "8=FIX.4.4|9=-23|",
        "8=FIX.4.4|9=4294967266|",
        "8=FIX.4.4|9=|",
        "8=FIX.4.2|9=5|",
        "HTTP/1.1 400 Bad"
      })
  void whatCannotBeFramedIsRefusedAtOnce(String head) throws Throwable {
    HangGuard.run(
        Duration.ofSeconds(20),
        () ->
            assertThatThrownBy(() -> read(SOUND + head + "35=0|10=000|"))
                .isInstanceOf(MalformedException.class));
    assertThat(read).containsExactly(SOUND);
  }
}
