package dev.twinlane.fixvenue;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import quickfix.Acceptor;
import quickfix.Application;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.FileStore;
import quickfix.FileStoreFactory;
import quickfix.FixVersions;
import quickfix.Log;
import quickfix.RuntimeError;
import quickfix.Session;
import quickfix.SessionFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.ThreadedSocketAcceptor;
import quickfix.mina.NetworkingOptions;

/** The engine's sessions, with its default rules and its check against the FIX 4.4 dictionary. */
final class Sessions implements AutoCloseable {
  /** A reader that is this many messages behind is disconnected. */
  private static final long MAX_QUEUED_MESSAGES = 200_000;

  private final VenueConfig config;
  private final SessionSettings settings = new SessionSettings();

  /** A thread for each session, so that no order waits behind requests for market data. */
  private final ThreadedSocketAcceptor acceptor;

  Sessions(VenueConfig config, Application application, Consumer<String> log) throws IOException {
    this.config = config;
    settings.setString(
        SessionFactory.SETTING_CONNECTION_TYPE, SessionFactory.ACCEPTOR_CONNECTION_TYPE);
    settings.setString(Acceptor.SETTING_SOCKET_ACCEPT_ADDRESS, "127.0.0.1");
    settings.setLong(Acceptor.SETTING_SOCKET_ACCEPT_PORT, config.port());
    settings.setBool(NetworkingOptions.SETTING_SOCKET_REUSE_ADDRESS, true);
    settings.setBool(NetworkingOptions.SETTING_SOCKET_TCP_NODELAY, true);
    settings.setBool(Session.SETTING_NON_STOP_SESSION, true);
    settings.setBool(Session.SETTING_VALIDATE_USER_DEFINED_FIELDS, false);
    settings.setString(Session.SETTING_TIMESTAMP_PRECISION, "MICROS");
    settings.setLong(Session.SETTING_MAX_SCHEDULED_WRITE_REQUESTS, MAX_QUEUED_MESSAGES);
    settings.setString(
        FileStoreFactory.SETTING_FILE_STORE_PATH, config.directory().resolve("store").toString());
    List<String> orders = config.logins();
    for (String login : Stream.concat(orders.stream(), config.dataLogins().stream()).toList()) {
      settings.setBool(id(login), Session.SETTING_PERSIST_MESSAGES, orders.contains(login));
    }
    try {
      acceptor =
          new ThreadedSocketAcceptor(
              application,
              new FileStoreFactory(settings),
              settings,
              id -> new Events(id.getTargetCompID(), log),
              new DefaultMessageFactory());
    } catch (ConfigError e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Opens a login's store, which is safe only before {@link #start}. */
  FileStore openStore(String login) {
    return (FileStore) new FileStoreFactory(settings).create(id(login));
  }

  void start() throws IOException {
    try {
      acceptor.start();
    } catch (ConfigError | RuntimeError e) {
      Throwable cause = e;
      while (cause.getCause() != null) {
        cause = cause.getCause();
      }
      throw new IOException(
          "cannot listen at port " + config.port() + ": " + cause.getMessage(), e);
    }
  }

  Session of(String login) {
    return Objects.requireNonNull(Session.lookupSession(id(login)), login);
  }

  /** Returns the site's name, or else the address, of a login's socket, unless that has closed. */
  Optional<String> siteOf(String login) {
    return Optional.ofNullable(of(login).getRemoteAddress())
        .map(socket -> socket.replaceAll(".*/|:\\d+$", ""))
        .map(address -> config.sites().getOrDefault(address, address));
  }

  @Override
  public void close() {
    acceptor.stop(true);
  }

  private SessionID id(String login) {
    return new SessionID(FixVersions.BEGINSTRING_FIX44, config.compId(), login);
  }

  private record Events(String login, Consumer<String> log) implements Log {
    @Override
    public void clear() {}

    @Override
    public void onIncoming(String message) {}

    @Override
    public void onOutgoing(String message) {}

    /** The engine quotes whole messages, so a Logon's password is taken out. */
    @Override
    public void onEvent(String text) {
      log.accept(login + ": " + text.replaceAll("\u0001554=[^\u0001]*", "").replace('\u0001', '|'));
    }

    @Override
    public void onErrorEvent(String text) {
      onEvent(text);
    }
  }
}
