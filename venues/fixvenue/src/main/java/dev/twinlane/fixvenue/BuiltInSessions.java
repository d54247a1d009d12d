package dev.twinlane.fixvenue;

import dev.twinlane.host.OwnCores;
import dev.twinlane.host.Spinner;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.StandardSocketOptions;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * The venue's own engine, for high rates. One thread reads every socket that has something, notes
 * the time, and only then takes the venue's lock to handle all of it and answer in one write.
 */
final class BuiltInSessions implements Sessions {
  static final String DIRECTORY = "sessions";

  private static final long TEND_EVERY_MS = 10;
  private static final long MILLISECOND_NS = 1_000_000;
  private static final long LOGON_WITHIN_NS = 10_000 * MILLISECOND_NS;

  /** A reader that is this far behind is disconnected. It is over a million reports. */
  private static final int MOST_BACKLOG_BYTES = 256 << 20;

  /** Market data is worthless long before that. */
  private static final int MOST_DATA_BACKLOG_BYTES = 16 << 20;

  /** A connection, and its login once it has one. */
  private static final class Caller {
    final Link link;
    final SelectionKey key;
    final long cameNs = Wire.nowNs();
    @Nullable Session session;
    long readNs;
    int mostBacklogBytes = MOST_DATA_BACKLOG_BYTES;

    /** Why the connection is to end, or empty. */
    String ending = "";

    Caller(SocketChannel socket, Selector selector) throws IOException {
      link = new Link(socket);
      key = socket.register(selector, SelectionKey.OP_READ, this);
    }

    int port() {
      return link.socket.socket().getLocalPort();
    }

    void end(Exception cause) {
      ending =
          ending.isEmpty() ? Objects.requireNonNullElse(cause.getMessage(), "it broke") : ending;
    }
  }

  private final VenueConfig config;
  private final Lock lock;
  private final Listener venue;
  private final Lag lag;
  private final Consumer<String> log;
  private final Selector selector = Selector.open();
  private final Thread thread;
  private final Map<String, Session> sessions = new HashMap<>();
  private final List<Caller> callers = new ArrayList<>();
  private final List<Caller> heard = new ArrayList<>();
  private final List<ServerSocketChannel> doors = new ArrayList<>();
  private final Inbound message = new Inbound();
  private boolean moreToRead;
  private volatile boolean stopped;

  BuiltInSessions(VenueConfig config, Lock lock, Listener venue, Lag lag, Consumer<String> log)
      throws IOException {
    this.config = config;
    this.lock = lock;
    this.venue = venue;
    this.lag = lag;
    this.log = log;
    thread = new Thread(this::run, FixVenues.readerThread(config.share().venue()));
    Path stores = Files.createDirectories(config.directory().resolve(DIRECTORY));
    for (String login : config.allLogins()) {
      // A CompID may hold any character.
      StringBuilder name = new StringBuilder();
      login.chars().forEach(c -> name.append(HexFormat.of().toHexDigits((byte) c)));
      Store store = new Store(stores.resolve(name.toString()));
      sessions.put(login, new Session(login, store, config, venue));
    }
  }

  @Override
  public long lastSettled(String login) {
    return of(login).store.lastSettled();
  }

  @Override
  public void consumeThrough(String login, int number) {
    Store store = of(login).store;
    store.nextIn = Math.max(store.nextIn, number + 1);
  }

  @Override
  public void start() throws IOException {
    for (int port : config.ports()) {
      ServerSocketChannel door = ServerSocketChannel.open();
      doors.add(door);
      try {
        door.setOption(StandardSocketOptions.SO_REUSEADDR, true)
            .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      } catch (IOException e) {
        close();
        throw new IOException("cannot listen at port " + port + ": " + e.getMessage(), e);
      }
      door.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
    }
    thread.start();
  }

  /** Returns the first port, which the system has chosen if the configuration says 0. */
  int port() {
    return doors.get(0).socket().getLocalPort();
  }

  @Override
  public void send(String login, Outbound outbound) {
    of(login).send(outbound);
  }

  @Override
  public void flush() {
    sessions.values().forEach(session -> session.store.flush());
    callers.forEach(this::write);
  }

  @Override
  public boolean isIdle() {
    return true;
  }

  @Override
  public void close() throws IOException {
    stopped = true;
    selector.wakeup();
    FixVenue.join(thread);
    callers.forEach(caller -> caller.link.close());
    CloseHelper.quietCloseAll(doors);
    selector.close();
    for (Session session : sessions.values()) {
      session.store.close();
    }
  }

  private Session of(String login) {
    return Objects.requireNonNull(sessions.get(login), login);
  }

  private void run() {
    OwnCores.moveTo(thread.getName());
    Spinner spinner = OwnCores.has(thread.getName()) ? new Spinner() : null;
    Consumer<SelectionKey> onReady = this::onReady;
    long tendedNs = 0;
    long blindNs = 0;
    try {
      while (!stopped) {
        long lookedNs = Wire.nowNs();
        int ready =
            spinner == null ? selector.select(onReady, TEND_EVERY_MS) : selector.selectNow(onReady);
        boolean tends = lookedNs - tendedNs >= TEND_EVERY_MS * MILLISECOND_NS;
        if (spinner != null && ready == 0 && !tends) {
          spinner.idle();
          blindNs = 0;
          continue;
        } else if (spinner != null) {
          spinner.stop();
        }
        long turnNs = heard.isEmpty() ? Wire.nowNs() : heard.get(0).readNs;
        // What was waiting at once may have come at any time during the last turn.
        turn(turnNs - lookedNs < Lag.AT_ONCE_NS ? blindNs : 0, tends, lookedNs);
        tendedNs = tends ? lookedNs : tendedNs;
        blindNs = Wire.nowNs() - turnNs + (moreToRead ? blindNs : 0);
        moreToRead = false;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void onReady(SelectionKey key) {
    if (key.attachment() instanceof Caller caller) {
      caller.readNs = Wire.nowNs();
      heard.add(caller);
      try {
        moreToRead |= caller.link.read();
      } catch (IOException gone) {
        locked(() -> caller.end(gone));
      }
    } else {
      locked(() -> accept((ServerSocketChannel) key.channel()));
    }
  }

  private void accept(ServerSocketChannel door) {
    try {
      SocketChannel socket = door.accept();
      if (socket != null) {
        callers.add(new Caller(socket, selector));
      }
    } catch (IOException e) {
      log.accept("a connection could not be taken: " + e.getMessage());
    }
  }

  private void turn(long blindNs, boolean tends, long lookedNs) {
    locked(
        () -> {
          heard.forEach(caller -> lag.onRead(take(caller), blindNs));
          heard.clear();
          if (tends) {
            callers.forEach(caller -> tend(caller, lookedNs));
          }
          venue.commit();
          for (int i = callers.size() - 1; i >= 0; i--) {
            if (!callers.get(i).ending.isEmpty()) {
              drop(callers.get(i));
            }
          }
        });
  }

  /** Handles what has been read, and returns how many messages that was. */
  private int take(Caller caller) {
    int count = 0;
    try {
      for (; caller.link.socket.isOpen() && caller.link.next(message); count++) {
        if (caller.session == null) {
          logOn(caller);
        } else {
          caller.session.onMessage(message, caller.readNs);
        }
      }
    } catch (ProtocolException | Inbound.BadField e) {
      caller.end(e);
    }
    return count;
  }

  private void logOn(Caller caller) throws ProtocolException {
    String login = message.text(Tag.SENDER_COMP_ID);
    Session session = sessions.get(login);
    if (message.type() != Type.LOGON) {
      throw new ProtocolException(login + " did not begin with a Logon");
    } else if (session == null || !message.is(Tag.TARGET_COMP_ID, config.compId())) {
      throw new ProtocolException(
          "there is no login " + login + " at " + message.text(Tag.TARGET_COMP_ID));
    }
    String objection = session.objection(message);
    Caller holder = callers.stream().filter(one -> one.session == session).findAny().orElse(null);
    if (holder != null) {
      boolean evicts = config.rules().evicts() && holder.port() != caller.port();
      if (!objection.isEmpty() || (!evicts && holder.ending.isEmpty())) {
        throw new ProtocolException(login + " is busy");
      } else if (holder.ending.isEmpty()) {
        holder.end(session.logOut("logged on at the other address"));
        venue.commit();
      }
      drop(holder);
    } else if (!objection.isEmpty()) {
      session.refuse(caller.link, objection);
      throw new ProtocolException(login + ": " + objection);
    }
    String address = caller.link.socket.socket().getInetAddress().getHostAddress();
    venue.onLogon(login, Optional.of(address), message.is(Tag.RESET_SEQ_NUM_FLAG, "Y"));
    // The journal must tell of a reset before the store is emptied.
    venue.commit();
    caller.session = session;
    if (!config.dataLogins().contains(login)) {
      caller.mostBacklogBytes = MOST_BACKLOG_BYTES;
    }
    session.accept(caller.link, message, caller.readNs);
    log.accept(login + ": logged on from " + address);
  }

  private void tend(Caller caller, long nowNs) {
    try {
      if (caller.session != null) {
        caller.session.tend(nowNs);
      } else if (nowNs - caller.cameNs > LOGON_WITHIN_NS) {
        throw new ProtocolException("no Logon came");
      }
    } catch (ProtocolException silent) {
      caller.end(silent);
    }
  }

  private void write(Caller caller) {
    try {
      int waiting = caller.link.write();
      int wanted = SelectionKey.OP_READ | (waiting > 0 ? SelectionKey.OP_WRITE : 0);
      if (waiting > caller.mostBacklogBytes) {
        throw new ProtocolException("the client reads too slowly");
      } else if (caller.key.interestOps() != wanted) {
        caller.key.interestOps(wanted);
        selector.wakeup();
      }
    } catch (IOException gone) {
      caller.end(gone);
    }
  }

  private void drop(Caller caller) {
    callers.remove(caller);
    caller.link.close();
    Session session = caller.session;
    log.accept((session == null ? "a caller" : session.login) + ": disconnected: " + caller.ending);
    if (session != null) {
      session.onDisconnect();
      venue.onLogout(session.login);
      venue.commit();
    }
  }

  private void locked(Runnable step) {
    lock.lock();
    try {
      step.run();
    } finally {
      lock.unlock();
    }
  }
}
