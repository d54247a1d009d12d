package dev.twinlane.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import org.agrona.UnsafeApi;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class KernelPagesTest {
  private final KernelPages pages = new KernelPages();

  @Test
  void smallStatesLieSideBySide() {
    long first = pages.allocateState(1 << 20);
    long second = pages.allocateState(1 << 20);
    assertThat(second).isEqualTo(first + (1 << 20));
    pages.freeState(first, 1 << 20);
    pages.freeState(second, 1 << 20);
  }

  @Test
  void aStateOutlivesItsNeighbours() {
    long[] sizes = {100, 4097, 1, 100 << 20, 100 << 20, 9, (200 << 20) + 1, 5000, 64};
    long[] starts = Arrays.stream(sizes).map(pages::allocateState).toArray();
    for (int i = 0; i < sizes.length; i++) {
      UnsafeApi.putByte(starts[i], (byte) i);
      UnsafeApi.putByte(starts[i] + sizes[i] - 1, (byte) i);
    }
    for (int i = 0; i < sizes.length; i += 2) {
      pages.discard(starts[i], sizes[i]);
      pages.freeState(starts[i], sizes[i]);
    }
    for (int i = 1; i < sizes.length; i += 2) {
      assertThat(UnsafeApi.getByte(starts[i])).isEqualTo((byte) i);
      assertThat(UnsafeApi.getByte(starts[i] + sizes[i] - 1)).isEqualTo((byte) i);
      pages.freeState(starts[i], sizes[i]);
    }
  }

  @Test
  void aRefusalOfTheKernelIsALackOfMemory() {
    assertThatThrownBy(() -> pages.allocateState(1L << 60)).isInstanceOf(OutOfMemoryError.class);
  }
}
