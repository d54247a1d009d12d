package dev.twinlane.examples;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GarbageTest {
  @Test
  void deliveringTicksToTheExamplesAllocatesNothing() {
    DeliveryBenchmark benchmark = new DeliveryBenchmark(4096);
    for (int warmUp = 0; warmUp < 10; warmUp++) {
      benchmark.pass();
    }
    DeliveryBenchmark.Pass pass = benchmark.pass();
    assertThat(pass.deliveries()).isGreaterThan(200_000);
    // The JVM itself may allocate a little when it changes a method's compiled form.
    assertThat(pass.allocatedBytes()).isLessThan(2_000);
  }
}
