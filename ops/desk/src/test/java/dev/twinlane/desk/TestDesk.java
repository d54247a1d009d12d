package dev.twinlane.desk;

import dev.twinlane.admin.client.Credentials;
import dev.twinlane.admin.client.Users;
import dev.twinlane.admin.setup.Setup;
import dev.twinlane.desk.http.Route;
import dev.twinlane.host.Console;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.server.DeskConfig;
import dev.twinlane.server.NodeJvm;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.agrona.CloseHelper;

/** A desk on a free port, in a cluster none of whose nodes runs. */
final class TestDesk implements AutoCloseable {
  static final String NAME = "north.desk";

  final Path operatorDirectory;
  final Path directory;
  private final Path file;
  final ByteArrayOutputStream output = new ByteArrayOutputStream();

  /** Bound and not listening, so that a node's port refuses and is nobody else's. */
  private final List<Socket> held = new ArrayList<>();

  private final Console console =
      new Console(new PrintStream(output, true, StandardCharsets.UTF_8));
  private DeskServer server;

  TestDesk(Path root, String listen) throws IOException {
    StringBuilder toml =
        new StringBuilder(
            """
            data = "%1$s/data"
            archive = "%1$s/archive"
            cluster = { lanes = 1 }
            north = { logs = ["127.0.0.1"], workers = ["127.0.0.1"], desk = "localhost" }
            south = { logs = ["127.0.0.1"], workers = ["127.0.0.1"] }
            witness = { host = "127.0.0.1" }
            exchange = { host = "127.0.0.1" }
            """
                .formatted(root));
    for (String name :
        "exchange witness north.log south.log north.worker1 south.worker1 south.desk north.desk"
            .split(" ", -1)) {
      toml.append(port(name));
    }
    file = root.resolve("cluster.toml");
    operatorDirectory = root.resolve("cluster");
    configure(toml + "listen = \"" + listen + "\"\n");
    directory = Setup.nodeDirectory(operatorDirectory, NAME);
    held.get(held.size() - 1).close();
    server = new DeskServer(directory, NAME, console);
  }

  void restart() throws IOException {
    server.close();
    server = new DeskServer(directory, NAME, console);
  }

  /** Serves from a process of its own, with a desk's real cap on memory. The caller ends it. */
  Process moveToProcess() throws IOException, InterruptedException {
    server.close();
    Path log = directory.resolve("output.txt");
    Process process =
        NodeJvm.process(
                ClusterFiles.read(directory).topology(),
                NAME,
                DeskServer.class,
                List.of(directory.toString(), NAME))
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    while (process.isAlive() && !Files.readString(log).contains("listening at")) {
      Thread.sleep(100);
    }
    return process;
  }

  void addWorkers() throws IOException {
    String toml = Files.readString(file).replace("workers = [", "workers = [\"127.0.0.1\", ");
    configure(toml + port("north.worker2") + port("south.worker2"));
  }

  private String port(String name) throws IOException {
    Socket socket = new Socket();
    socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    held.add(socket);
    return "[nodes.\"%s\"]\nport = %d\n".formatted(name, socket.getLocalPort());
  }

  /** Revokes the certificate that the server goes on showing until it restarts. */
  void renewWhileServing() throws IOException {
    configure(Files.readString(file), NAME);
  }

  private void configure(String toml, String... renewed) throws IOException {
    new Setup(operatorDirectory)
        .apply(
            Files.writeString(file, toml),
            List.of(renewed),
            (market, closes, settings, earlier) -> {
              throw new AssertionError("there is no market");
            });
  }

  DeskConfig config() {
    return ClusterFiles.read(directory).desk(NAME);
  }

  Credentials add(String name, Users.Role role) throws IOException {
    Credentials credentials = Users.draw(name);
    new Setup(operatorDirectory).writeUsers(Users.read(directory).with(credentials, role));
    return credentials;
  }

  List<Route> routes() {
    try (Desk twin = new Desk(directory, NAME, console)) {
      return twin.router().routes();
    }
  }

  @Override
  public void close() {
    CloseHelper.closeAll(server, console);
    CloseHelper.closeAll(held);
    // A refusal is recorded after its answer, and must not be while its directory is deleted.
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().equals("actions")) {
        CloseHelper.close(() -> thread.join(10_000));
      }
    }
  }
}
