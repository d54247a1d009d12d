package dev.twinlane.desk.client;

import dev.twinlane.admin.client.Credentials;
import dev.twinlane.desk.http.Headers;
import dev.twinlane.desk.http.Response;
import dev.twinlane.desk.http.Route;
import dev.twinlane.host.Failures;
import dev.twinlane.host.WebTls;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.server.DeskConfig;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;

/** A desk's server. The JDK's older client starts in a fraction of the newer one's time. */
final class HttpApiClient implements ApiClient {
  private static final int CONNECT_MS = 2000;

  static {
    // By default a POST whose answer is lost is sent again, and is then refused as a second change.
    System.setProperty("sun.net.http.retryPost", "false");
  }

  private final Path directory;
  private final ClusterConfig config;
  private final String name;
  private final Credentials credentials;
  private final Set<HttpURLConnection> unanswered = ConcurrentHashMap.newKeySet();

  HttpApiClient(Path directory, ClusterConfig config, String name, Credentials credentials) {
    this.directory = directory;
    this.config = config;
    this.name = name;
    this.credentials = credentials;
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public Response send(String target, byte @Nullable [] body, Duration timeout) throws IOException {
    HttpURLConnection http = open(target);
    http.setConnectTimeout(CONNECT_MS);
    http.setReadTimeout((int) timeout.toMillis());
    http.setInstanceFollowRedirects(false);
    http.setRequestProperty("Authorization", credentials.header());
    http.setRequestProperty(Headers.CLUSTER, Integer.toString(config.topology().clusterId()));
    unanswered.add(http);
    boolean connected = false;
    try {
      if (body != null) {
        http.setDoOutput(true);
        http.setRequestProperty(
            "Content-Type", target.startsWith(Route.UPLOADS) ? Route.BYTES : Response.JSON);
      }
      http.connect();
      connected = true;
      if (body != null) {
        try (OutputStream out = http.getOutputStream()) {
          out.write(body);
        }
      }
      int status = http.getResponseCode();
      InputStream answer = status < 400 ? http.getInputStream() : http.getErrorStream();
      return new Response(
          status,
          String.valueOf(http.getContentType()),
          http.getContentLengthLong(),
          out ->
              copy(
                  Objects.requireNonNullElse(answer, InputStream.nullInputStream()),
                  out,
                  http.getContentLengthLong()),
          Boolean.parseBoolean(http.getHeaderField(Headers.GOOD)),
          Headers.gaps(http.getHeaderField(Headers.GAPS)),
          Objects.requireNonNullElse(http.getHeaderField(Headers.UNTIL), ""));
    } catch (IOException e) {
      String reason = name + " at " + config.desk(name).url() + ": " + Failures.reason(e);
      throw connected ? new IOException(reason, e) : new NotSent(reason, e);
    } finally {
      unanswered.remove(http);
    }
  }

  /** A thread that waits for a silent desk would hold up the JVM's exit by 300 ms. */
  @Override
  public void close() {
    unanswered.forEach(HttpURLConnection::disconnect);
  }

  /** The client takes an answer that breaks off for a whole one. */
  private void copy(InputStream answer, OutputStream out, long length) throws IOException {
    try (answer) {
      if (answer.transferTo(out) < length) {
        throw new IOException("the answer of " + name + " broke off");
      }
    }
  }

  private HttpURLConnection open(String target) throws IOException {
    DeskConfig desk = config.desk(name);
    // Whatever has that port on this machine must not be shown the secret.
    if (!desk.usesTls() && !isThisMachine(desk.host())) {
      throw new NotSent(name + " listens only on the loopback address of " + desk.host(), null);
    }
    URLConnection connection =
        URI.create(desk.url() + target).toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection https) {
      https.setSSLSocketFactory(
          WebTls.client(directory.resolve(ClusterFiles.CERTIFICATES), config.revoked())
              .getSocketFactory());
    }
    return (HttpURLConnection) connection;
  }

  private static boolean isThisMachine(String host) throws IOException {
    InetAddress address = InetAddress.getByName(host);
    return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
  }
}
