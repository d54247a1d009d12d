package dev.twinlane.bench.aeron;

import java.io.IOException;
import java.io.OutputStream;

/** How a member's or the client's process ends. */
final class Child {
  private Child() {}

  /** Makes this process end with its parent, and at any exception that nobody catches. */
  static void tieToParent() {
    Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> die(failure));
    Runnable awaitEndOfInput =
        () -> {
          try {
            System.in.transferTo(OutputStream.nullOutputStream());
            Runtime.getRuntime().halt(1);
          } catch (IOException e) {
            die(e);
          }
        };
    new Thread(awaitEndOfInput, "parent").start();
  }

  static void die(Throwable failure) {
    failure.printStackTrace();
    Runtime.getRuntime().halt(1);
  }
}
