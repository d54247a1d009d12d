package dev.twinlane.fixvenue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quickfix.Acceptor;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DataDictionary;
import quickfix.DefaultMessageFactory;
import quickfix.FieldNotFound;
import quickfix.FileStore;
import quickfix.FileStoreFactory;
import quickfix.FixVersions;
import quickfix.IncorrectDataFormat;
import quickfix.IncorrectTagValue;
import quickfix.InvalidMessage;
import quickfix.Log;
import quickfix.Message;
import quickfix.RejectLogon;
import quickfix.RuntimeError;
import quickfix.Session;
import quickfix.SessionFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.ThreadedSocketAcceptor;
import quickfix.UnsupportedMessageType;
import quickfix.mina.NetworkingOptions;

/** QuickFIX/J as the engine, with its default rules and its check against the dictionary. */
final class QuickFixSessions implements Sessions {
  static final String DIRECTORY = "store";

  private static final Pattern SETTLES =
      Pattern.compile("\u0001" + Replies.NUMBER + "=(\\d+)\u0001");
  private static final int WARM_UP_ROUNDS = 1500;
  private static final String EXAMPLE =
      ("8=FIX.4.4|9=0|35=D|34=2|49=US|52=20270101-00:00:00.000|56=VENUE|11=a|21=1|55=A|54=1"
              + "|60=20270101-00:00:00.000|38=100|40=2|44=1.5|59=3|10=000|")
          .replace('|', '\u0001');

  /** A reader that is this many messages behind is disconnected. */
  private static final long MAX_QUEUED_MESSAGES = 200_000;

  private final VenueConfig config;
  private final Lock lock;
  private final Listener venue;
  private final Inbound inbound = new Inbound();
  private final List<Runnable> taken = new ArrayList<>();
  private final AtomicInteger unstored = new AtomicInteger();

  /** The engine takes tens of microseconds to store a reply, so that happens outside the lock. */
  private final ExecutorService replier =
      Executors.newSingleThreadExecutor(task -> new Thread(task, "replies"));

  private final SessionSettings settings = new SessionSettings();

  /** A thread for each session, so that no order waits behind requests for market data. */
  private final ThreadedSocketAcceptor acceptor;

  QuickFixSessions(VenueConfig config, Lock lock, Listener venue, Consumer<String> log)
      throws IOException {
    this.config = config;
    this.lock = lock;
    this.venue = venue;
    warmUp();
    settings.setString(
        SessionFactory.SETTING_CONNECTION_TYPE, SessionFactory.ACCEPTOR_CONNECTION_TYPE);
    settings.setString(Acceptor.SETTING_SOCKET_ACCEPT_ADDRESS, "127.0.0.1");
    settings.setLong(Acceptor.SETTING_SOCKET_ACCEPT_PORT, config.ports().get(0));
    settings.setBool(NetworkingOptions.SETTING_SOCKET_REUSE_ADDRESS, true);
    settings.setBool(NetworkingOptions.SETTING_SOCKET_TCP_NODELAY, true);
    settings.setString(Session.SETTING_DEFAULT_APPL_VER_ID, FixVersions.FIX50SP2);
    // The engine applies its rules, as for custom tags, only to a dictionary that is named.
    settings.setString(Session.SETTING_APP_DATA_DICTIONARY, "FIX50SP2.xml");
    settings.setBool(Session.SETTING_NON_STOP_SESSION, true);
    settings.setBool(Session.SETTING_VALIDATE_USER_DEFINED_FIELDS, false);
    settings.setString(Session.SETTING_TIMESTAMP_PRECISION, "MICROS");
    settings.setLong(Session.SETTING_MAX_SCHEDULED_WRITE_REQUESTS, MAX_QUEUED_MESSAGES);
    settings.setString(
        FileStoreFactory.SETTING_FILE_STORE_PATH, config.directory().resolve(DIRECTORY).toString());
    for (String login : config.allLogins()) {
      settings.setBool(
          id(login), Session.SETTING_PERSIST_MESSAGES, !config.dataLogins().contains(login));
    }
    try {
      acceptor =
          new ThreadedSocketAcceptor(
              new Requests(),
              new FileStoreFactory(settings),
              settings,
              id -> new Events(id.getTargetCompID(), log),
              new DefaultMessageFactory());
    } catch (ConfigError e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public long lastSettled(String login) throws IOException {
    try (FileStore store = openStore(login)) {
      for (int number = store.getNextSenderMsgSeqNum() - 1; number > 0; number--) {
        List<String> messages = new ArrayList<>();
        store.get(number, number, messages);
        Matcher reply = SETTLES.matcher(String.join("", messages));
        if (reply.find()) {
          return Long.parseLong(reply.group(1));
        }
      }
      return 0;
    }
  }

  @Override
  public void consumeThrough(String login, int number) throws IOException {
    try (FileStore store = openStore(login)) {
      store.setNextTargetMsgSeqNum(Math.max(store.getNextTargetMsgSeqNum(), number + 1));
    }
  }

  @Override
  public void start() throws IOException {
    try {
      acceptor.start();
    } catch (ConfigError | RuntimeError e) {
      Throwable cause = e;
      while (cause.getCause() != null) {
        cause = cause.getCause();
      }
      throw new IOException(
          "cannot listen at port " + config.ports().get(0) + ": " + cause.getMessage(), e);
    }
  }

  /** The fields are text already, and go as the value of the first. The engine frames them. */
  @Override
  public void send(String login, Outbound outbound) {
    String fields = new String(outbound.bytes(), 0, outbound.length() - 1, ISO_8859_1);
    int equals = fields.indexOf('=');
    Message message = new Message();
    message.getHeader().setChar(Tag.MSG_TYPE, outbound.type);
    if (outbound.possResend) {
      message.getHeader().setBoolean(Tag.POSS_RESEND, true);
    }
    message.setString(Integer.parseInt(fields, 0, equals, 10), fields.substring(equals + 1));
    if (config.dataLogins().contains(login)) {
      of(login).send(message);
    } else {
      unstored.incrementAndGet();
      taken.add(
          () -> {
            of(login).send(message);
            unstored.decrementAndGet();
          });
    }
  }

  @Override
  public void flush() {
    taken.forEach(replier::execute);
    taken.clear();
  }

  @Override
  public boolean isIdle() {
    return unstored.get() == 0;
  }

  @Override
  public void close() {
    lock.lock();
    try {
      replier.shutdown();
    } finally {
      lock.unlock();
    }
    try {
      var unused = replier.awaitTermination(1, TimeUnit.MINUTES);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    acceptor.stop(true);
  }

  /** A cold engine takes milliseconds for each order, and the record would blame the sender. */
  private static void warmUp() {
    try {
      DataDictionary dictionary = new DataDictionary("FIX44.xml");
      for (int round = 0; round < WARM_UP_ROUNDS; round++) {
        Message order = new Message(EXAMPLE, dictionary, false);
        dictionary.validate(order);
        var unused = order.toString();
      }
    } catch (ConfigError
        | InvalidMessage
        | FieldNotFound
        | IncorrectTagValue
        | IncorrectDataFormat e) {
      throw new IllegalStateException("the venue refuses its own example of an order", e);
    }
  }

  private FileStore openStore(String login) {
    return (FileStore) new FileStoreFactory(settings).create(id(login));
  }

  private Session of(String login) {
    return Objects.requireNonNull(Session.lookupSession(id(login)), login);
  }

  private SessionID id(String login) {
    return new SessionID(config.rules().version(), config.compId(), login);
  }

  private final class Requests extends ApplicationAdapter {
    @Override
    public void fromAdmin(Message message, SessionID id) throws FieldNotFound, RejectLogon {
      if (!message.getHeader().getString(Tag.MSG_TYPE).equals(String.valueOf(Type.LOGON))) {
        return;
      }
      String objection = config.rules().objectionToHeartbeat(message.getInt(Tag.HEART_BT_INT));
      if (!objection.isEmpty()) {
        throw new RejectLogon(objection);
      }
      boolean resets = message.getOptionalString(Tag.RESET_SEQ_NUM_FLAG).orElse("").equals("Y");
      String login = id.getTargetCompID();
      Optional<String> address =
          Optional.ofNullable(of(login).getRemoteAddress())
              .map(socket -> socket.replaceAll(".*/|:\\d+$", ""));
      tell(() -> venue.onLogon(login, address, resets));
    }

    @Override
    public void onLogout(SessionID id) {
      tell(() -> venue.onLogout(id.getTargetCompID()));
    }

    @Override
    public void fromApp(Message message, SessionID id)
        throws FieldNotFound, IncorrectTagValue, UnsupportedMessageType {
      long arrivedNs = Wire.nowNs();
      byte[] text = message.toString().getBytes(ISO_8859_1);
      lock.lock();
      try {
        if (replier.isShutdown()) {
          throw new IllegalStateException("the venue has stopped");
        } else if (!inbound.wrap(text, 0, text.length)
            || !venue.onMessage(id.getTargetCompID(), inbound, arrivedNs)) {
          throw new UnsupportedMessageType();
        }
        venue.commit();
      } catch (Inbound.BadField bad) {
        if (bad.missing) {
          throw new FieldNotFound(bad.tag);
        }
        throw new IncorrectTagValue(bad.tag);
      } finally {
        lock.unlock();
      }
    }

    private void tell(Runnable news) {
      lock.lock();
      try {
        if (!replier.isShutdown()) {
          news.run();
          venue.commit();
        }
      } finally {
        lock.unlock();
      }
    }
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
      log.accept(
          login + ": " + text.replaceAll("\u0001(96|554)=[^\u0001]*", "").replace('\u0001', '|'));
    }

    @Override
    public void onErrorEvent(String text) {
      onEvent(text);
    }
  }
}
