package dev.twinlane.cli;

import dev.twinlane.admin.client.HaltOutcome;
import dev.twinlane.desk.HaltRoutes;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.UUID;
import javax.net.ssl.SSLContext;

/**
 * Loads the classes that a request to a desk needs, which is most of the time that a halt takes. It
 * reads no cluster and opens no connection.
 */
final class Preload {
  private Preload() {}

  /** Loads them and every command, for the launcher to list the classes that are worth mapping. */
  public static void main(String[] arguments) throws GeneralSecurityException {
    json();
    http();
    SSLContext.getDefault().createSSLEngine();
    Main.run(System.out, System.err, "--help");
    Main.run(System.out, System.err, "halt");
  }

  /** Loads them on other threads, while this one reads the command line. */
  static void start() {
    for (Runnable part : new Runnable[] {Preload::json, Preload::http}) {
      Thread thread = new Thread(part, "preload");
      thread.setDaemon(true);
      thread.start();
    }
  }

  private static void json() {
    try {
      Json.prepare(ClusterConfig.class);
      Json.compact(new HaltRoutes.Halt("", false, "", "", false, List.of(), 0));
      Json.parse("{}".getBytes(StandardCharsets.UTF_8), HaltOutcome.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void http() {
    try {
      // Nothing is dialled until a connection is used.
      URI.create("http://127.0.0.1/" + UUID.randomUUID()).toURL().openConnection(Proxy.NO_PROXY);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
