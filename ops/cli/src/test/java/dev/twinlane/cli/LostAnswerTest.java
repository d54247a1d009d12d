package dev.twinlane.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.twinlane.admin.client.Users;
import dev.twinlane.desk.client.ApiClient;
import dev.twinlane.desk.client.ApiClients;
import dev.twinlane.server.ClusterFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A copy of an action would be refused, and the command would say that nothing has changed. */
@Timeout(120)
class LostAnswerTest {
  @Test
  void actionWhoseAnswerIsLostIsNotSentAgain(@TempDir Path directory) throws IOException {
    new LocalCluster(directory).configure(LocalCluster.toml(directory)).succeeded();
    Path laptop = Files.createDirectory(directory.resolve("laptop"));
    ClusterFiles.writeConfig(laptop, ClusterFiles.read(directory));
    int port = ClusterFiles.read(laptop).desk("north.desk").listen().port();
    AtomicInteger actions = new AtomicInteger();
    HttpServer desk =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    desk.createContext(
        "/api/reach",
        call -> {
          call.sendResponseHeaders(200, 0);
          call.getResponseBody()
              .write("{\"leaders\":2,\"unreachable\":0,\"siteLost\":false}".getBytes(UTF_8));
          call.close();
        });
    desk.createContext(
        "/api/lift",
        call -> {
          call.getRequestBody().readAllBytes();
          actions.incrementAndGet();
          call.close();
        });
    desk.start();
    PrintStream alarms = new PrintStream(OutputStream.nullOutputStream(), false, UTF_8);
    try (ApiClients clients = new ApiClients(laptop, Users.draw("ann"), alarms)) {
      ApiClient client = clients.best();
      assertThatThrownBy(() -> client.send("/api/lift", new byte[1], Duration.ofMinutes(1)))
          .isInstanceOf(IOException.class);
    } finally {
      desk.stop(0);
    }

    assertThat(actions).hasValue(1);
  }
}
