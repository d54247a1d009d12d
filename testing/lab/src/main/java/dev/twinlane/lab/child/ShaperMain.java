package dev.twinlane.lab.child;

import dev.twinlane.lab.shaper.Shaper;
import java.io.IOException;
import java.util.StringJoiner;

/** The shaper's process. It has a heap of its own, so the lab's garbage never delays a link. */
public final class ShaperMain {
  private ShaperMain() {}

  public static void main(String[] args) throws IOException {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          failure.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    Meter.start();
    try (Shaper shaper = new Shaper(((Control.Start) Control.next()).plan())) {
      Control.event("listening");
      while (true) {
        Control request = Control.next();
        if (request instanceof Control.Troubles changes) {
          for (int i = 0; i < changes.hops().size(); i++) {
            shaper.set(changes.hops().get(i), changes.troubles().get(i));
          }
          Control.event("set");
        } else if (request instanceof Control.TakeTraffic) {
          StringJoiner line = new StringJoiner(" ");
          shaper.takeTraffic().forEach((hop, n) -> line.add(hop.from() + " " + hop.to() + " " + n));
          Control.event(line.toString());
        } else {
          Shaper.Lateness late = shaper.takeLateness();
          Control.event(late.p50Ns() + " " + late.p99Ns() + " " + late.maxNs());
        }
      }
    }
  }
}
