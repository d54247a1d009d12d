package dev.twinlane.desk;

import dev.twinlane.admin.client.Users;
import dev.twinlane.desk.http.Admission;
import dev.twinlane.desk.http.Dispatcher;
import dev.twinlane.desk.http.Refusal;
import dev.twinlane.desk.http.Sessions;
import dev.twinlane.desk.http.WebServer;
import dev.twinlane.host.Console;
import dev.twinlane.host.Failures;
import dev.twinlane.host.WebTls;
import dev.twinlane.io.BadInputException;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.server.DeskConfig;
import dev.twinlane.server.NodeProcess;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicReference;
import org.agrona.CloseHelper;

/** A desk that listens. */
public final class DeskServer implements Closeable {
  private final AtomicReference<String> complaint = new AtomicReference<>("");
  private final Desk desk;
  private final WebServer server;

  /** Starts a desk, or throws {@link BadInputException} or {@link IOException}. */
  public DeskServer(Path clusterDirectory, String name, Console console) throws IOException {
    DeskConfig config = ClusterFiles.read(clusterDirectory).desk(name);
    Users.read(clusterDirectory);
    desk = new Desk(clusterDirectory, name, console);
    Sessions sessions = new Sessions(desk.data(), text -> console.alarm(name, text));
    Admission admission =
        new Admission(
            desk.config().topology().clusterId(), name, () -> users(clusterDirectory), sessions);
    Path certificates = clusterDirectory.resolve(ClusterFiles.CERTIFICATES);
    long certificateEndMs;
    try {
      certificateEndMs =
          config.usesTls()
              ? WebTls.ownEnd(certificates).map(Instant::toEpochMilli).orElse(Long.MAX_VALUE)
              : Long.MAX_VALUE;
      server =
          new WebServer(
              config.listen(),
              config.usesTls() ? WebTls.server(certificates, name) : null,
              new Dispatcher(admission, Pages::forStrangers, desk.router()));
    } catch (IOException | RuntimeException e) {
      desk.close();
      throw e;
    }
    HaltRoutes.warm();
    desk.operator().follow(console);
    desk.start(certificateEndMs);
    console.note(name, "listening at " + config.url());
  }

  /** Takes a cluster's directory and a desk's name, and runs until it is killed. */
  public static void main(String[] arguments) {
    NodeProcess.run(
        arguments[1],
        (console, onFailure) -> new DeskServer(Path.of(arguments[0]), arguments[1], console));
  }

  /** The file is read for each request, so that a revocation holds at once. */
  private Users users(Path clusterDirectory) {
    try {
      Users users = Users.read(clusterDirectory);
      complaint.set("");
      return users;
    } catch (BadInputException damaged) {
      String reason = Failures.reason(damaged);
      if (!complaint.getAndSet(reason).equals(reason)) {
        desk.console().alarm(desk.name(), "admits nobody: " + reason);
      }
      throw new Refusal(503, "the desk cannot read its users; its output says why");
    }
  }

  @Override
  public void close() {
    CloseHelper.closeAll(server, desk);
  }
}
