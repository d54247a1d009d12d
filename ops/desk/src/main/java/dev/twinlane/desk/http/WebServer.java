package dev.twinlane.desk.http;

import dev.twinlane.host.Address;
import java.io.Closeable;
import java.io.IOException;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.server.AbstractConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.jspecify.annotations.Nullable;

/** Listens for HTTP, and has a {@link Dispatcher} answer. A client that waits holds no thread. */
public final class WebServer implements Closeable {
  private static final int MAX_HEADER_BYTES = 16 << 10;
  private static final int IDLE_MS = 30_000;

  private final Server server = new Server();

  /** Starts to listen, with TLS if {@code tls} is given. */
  public WebServer(Address listen, @Nullable SSLContext tls, Dispatcher dispatcher)
      throws IOException {
    HttpConfiguration config = new HttpConfiguration();
    config.setRequestHeaderSize(MAX_HEADER_BYTES);
    config.setSendServerVersion(false);
    HttpConnectionFactory http = new HttpConnectionFactory(config);
    http.addEventListener(dispatcher.waiting);
    SslContextFactory.Server secure = null;
    if (tls != null) {
      secure = new SslContextFactory.Server();
      secure.setSslContext(tls);
      // The client checks the name. It may have come through a tunnel, under another.
      config.addCustomizer(new SecureRequestCustomizer(false));
    }
    ServerConnector connector =
        new ServerConnector(server, 1, 1, AbstractConnectionFactory.getFactories(secure, http));
    connector.setHost(listen.host());
    connector.setPort(listen.port());
    connector.setIdleTimeout(IDLE_MS);
    connector.setAcceptQueueSize(Dispatcher.MAX_WAITING);
    server.addConnector(connector);
    server.setHandler(dispatcher);
    server.setErrorHandler(dispatcher::onMalformed);
    try {
      server.start();
    } catch (Exception e) {
      close();
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      throw new IOException("cannot listen at " + listen + ": " + cause.getMessage(), e);
    }
  }

  @Override
  public void close() throws IOException {
    try {
      server.stop();
    } catch (Exception e) {
      throw new IOException("the server did not stop: " + e.getMessage(), e);
    }
  }
}
