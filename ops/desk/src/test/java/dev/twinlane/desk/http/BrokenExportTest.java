package dev.twinlane.desk.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.admin.client.Credentials;
import dev.twinlane.admin.client.Users;
import dev.twinlane.host.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A client that takes the connection's end for the body's must still see that an export failed. */
@Timeout(60)
class BrokenExportTest {
  private static final String LAST_CHUNK = "\r\n0\r\n\r\n";

  private final Credentials ann = Users.draw("ann");

  @TempDir Path directory;
  private WebServer server;
  private int port;

  @BeforeEach
  void start() throws IOException {
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
    }
    Users users = new Users(List.of()).with(ann, Users.Role.VIEWER);
    Admission admission =
        new Admission(1, "north.desk", () -> users, new Sessions(directory, alarm -> {}));
    Router router =
        new Router(
            List.of(Route.get("/{end}", request -> export(request.text("end").equals("broken")))),
            new ActionLog(directory, "north.desk", alarm -> {}),
            bug -> {});
    server =
        new WebServer(
            new Address("127.0.0.1", port),
            null,
            new Dispatcher(admission, path -> Optional.empty(), router));
  }

  @AfterEach
  void stop() throws IOException {
    server.close();
  }

  @Test
  void onlyAWholeExportHasALastChunk() throws IOException {
    assertThat(get("/whole HTTP/1.1")).contains("chunked", "row").endsWith(LAST_CHUNK);
    assertThat(get("/broken HTTP/1.1")).contains("chunked", "row").doesNotContain(LAST_CHUNK);
  }

  @Test
  void withoutChunksABrokenExportResetsTheConnection() throws IOException {
    assertThat(get("/whole HTTP/1.0")).endsWith("\r\n\r\nrow\n");
    assertThatThrownBy(() -> get("/broken HTTP/1.0")).isInstanceOf(SocketException.class);
  }

  private static Response export(boolean breaks) {
    Response.Body body =
        out -> {
          out.write("row\n".getBytes(UTF_8));
          if (breaks) {
            throw new IOException("the log node is gone");
          }
        };
    return new Response(200, "text/csv", Response.UNKNOWN, body, true, List.of(), "");
  }

  private String get(String target) throws IOException {
    String head = "GET %s\r\nHost: x\r\nConnection: close\r\nAuthorization: %s\r\n\r\n";
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write(head.formatted(target, ann.header()).getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
