package dev.twinlane.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.SocketTimeoutException;
import java.nio.channels.ClosedChannelException;
import org.junit.jupiter.api.Test;

class FailuresTest {
  @Test
  void aFailureWithNoMessageIsPutInWords() {
    assertThat(Failures.reason(new ClosedChannelException()))
        .isEqualTo("the connection or file was closed");
    assertThat(Failures.reason(new SocketTimeoutException())).isEqualTo("socket timeout");
  }
}
