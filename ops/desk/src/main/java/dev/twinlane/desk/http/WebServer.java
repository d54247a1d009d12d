package dev.twinlane.desk.http;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.twinlane.admin.client.Credentials;
import dev.twinlane.admin.client.Users;
import dev.twinlane.host.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Serves a {@link Router} over HTTP. Nothing reaches it without valid credentials. */
public final class WebServer implements AutoCloseable {
  /** A client that names its cluster in this header is refused by any other's desk. */
  public static final String CLUSTER_HEADER = "Twinlane-Cluster";

  /** Is {@code true} or {@code false}, as {@link Response#good}. */
  public static final String GOOD_HEADER = "Twinlane-Good";

  public static final int MAX_BODY_BYTES = 64 << 10;

  /** Actions do not count, so no number of viewers can keep a halt waiting. */
  private static final int MAX_READS = 64;

  private static final Map<String, String> GUARDS =
      Map.of(
          "Content-Security-Policy",
          "default-src 'self'; object-src 'none'; frame-ancestors 'none'; base-uri 'none';"
              + " form-action 'none'; require-trusted-types-for 'script'; trusted-types 'none'",
          "Cross-Origin-Resource-Policy",
          "same-origin",
          "X-Content-Type-Options",
          "nosniff",
          "Cache-Control",
          "no-store");

  static {
    // The JDK's server takes its limits only in this way.
    System.setProperty("jdk.httpserver.maxConnections", "512");
    System.setProperty("sun.net.httpserver.maxReqHeaderSize", "16384");
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
    System.setProperty("sun.net.httpserver.maxRspTime", "3600");
    System.setProperty("sun.net.httpserver.nodelay", "true");
  }

  /** Says whose credentials these are. */
  public interface Gate {
    Optional<Users.User> admit(Credentials credentials);
  }

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Semaphore reads = new Semaphore(MAX_READS);
  private final HttpServer server;
  private final String cluster;
  private final Gate gate;
  private final Router router;

  /** Starts to listen, with TLS if {@code tls} is given. */
  public WebServer(
      Address listen, @Nullable SSLContext tls, int clusterId, Gate gate, Router router)
      throws IOException {
    this.cluster = Integer.toString(clusterId);
    this.gate = gate;
    this.router = router;
    if (tls == null) {
      server = HttpServer.create();
    } else {
      HttpsServer secure = HttpsServer.create();
      secure.setHttpsConfigurator(new HttpsConfigurator(tls));
      server = secure;
    }
    try {
      server.bind(new InetSocketAddress(listen.host(), listen.port()), 128);
    } catch (IOException e) {
      throw new IOException("cannot listen at " + listen + ": " + e.getMessage(), e);
    }
    server.createContext("/", this::serve);
    server.setExecutor(threads);
    server.start();
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }

  private void serve(HttpExchange exchange) throws IOException {
    try {
      Users.User user = admit(exchange);
      byte[] body = body(exchange);
      boolean read = exchange.getRequestMethod().equals(Route.GET);
      if (read && !reads.tryAcquire()) {
        throw new Refusal(503, "the desk is busy with " + MAX_READS + " requests; try again");
      }
      try {
        send(
            exchange,
            router.answer(user, exchange.getRequestMethod(), exchange.getRequestURI(), body));
      } finally {
        reads.release(read ? 1 : 0);
      }
    } catch (Refusal refusal) {
      send(exchange, Response.problem(refusal.status(), String.valueOf(refusal.getMessage())));
    }
  }

  private Users.User admit(HttpExchange exchange) {
    Headers headers = exchange.getRequestHeaders();
    if (!cluster.equals(Objects.requireNonNullElse(headers.getFirst(CLUSTER_HEADER), cluster))) {
      throw new Refusal(421, "this is another cluster's desk");
    }
    Optional<Users.User> user =
        Credentials.ofHeader(headers.getFirst("Authorization")).flatMap(gate::admit);
    if (user.isEmpty()) {
      exchange
          .getResponseHeaders()
          .set("WWW-Authenticate", "Basic realm=\"Twinlane\", charset=\"UTF-8\"");
      throw new Refusal(401, "the name or secret is wrong or missing");
    }
    if (exchange.getRequestMethod().equals(Route.POST)) {
      checkOrigin(headers);
    }
    return user.get();
  }

  /**
   * A browser sends its user's credentials with another site's requests too. Such a site cannot
   * send JSON without asking leave first, which is never given; its Origin also gives it away.
   */
  private static void checkOrigin(Headers headers) {
    String origin = headers.getFirst("Origin");
    String type = Objects.requireNonNullElse(headers.getFirst("Content-Type"), "");
    if (origin != null
        && !origin.replaceFirst("^https?://", "").equalsIgnoreCase(headers.getFirst("Host"))) {
      throw new Refusal(403, "a page from another site may not act here");
    } else if (!type.split(";", -1)[0].strip().equalsIgnoreCase(Response.JSON)) {
      throw new Refusal(415, "an action needs Content-Type: " + Response.JSON);
    }
  }

  private static byte[] body(HttpExchange exchange) throws IOException {
    byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
    if (body.length > MAX_BODY_BYTES) {
      throw new Refusal(413, "a request may have at most " + MAX_BODY_BYTES + " bytes");
    }
    return body;
  }

  /** A body that fails is not closed, or the client would take the part for the whole. */
  private static void send(HttpExchange exchange, Response response) throws IOException {
    GUARDS.forEach(exchange.getResponseHeaders()::set);
    exchange.getResponseHeaders().set("Content-Type", response.contentType());
    exchange.getResponseHeaders().set(GOOD_HEADER, Boolean.toString(response.good()));
    if (exchange.getRequestMethod().equals("HEAD")) {
      exchange.sendResponseHeaders(response.status(), -1);
    } else {
      exchange.sendResponseHeaders(response.status(), Math.max(0, response.length()));
      response.body().writeTo(exchange.getResponseBody());
    }
    exchange.close();
  }
}
