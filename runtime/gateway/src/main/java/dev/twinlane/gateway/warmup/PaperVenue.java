package dev.twinlane.gateway.warmup;

import dev.twinlane.gateway.fix.Fields;
import dev.twinlane.gateway.fix.FixReader;
import dev.twinlane.gateway.fix.FixValues;
import dev.twinlane.gateway.fix.FixVersion;
import dev.twinlane.gateway.fix.FixWriter;
import dev.twinlane.gateway.fix.MsgTypes;
import dev.twinlane.gateway.fix.Tags;
import dev.twinlane.io.ByteStream;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Just enough of a venue to answer a {@link PaperDay}, in memory. */
final class PaperVenue {
  static final String COMP_ID = "PAPER";

  private static final int MOST_FIELDS = 64;
  private static final int MOST_VALUE_BYTES = 64;
  private static final String PRICE = "10.25";

  // Of market data.
  private static final String DATA_REQUEST = "V";
  private static final int ENTRY_COUNT = 268;
  private static final int ENTRY_TYPE = 269;
  private static final int ENTRY_PRICE = 270;
  private static final int ENTRY_SIZE = 271;
  private static final int ENTRY_DATE = 272;
  private static final int ENTRY_TIME = 273;
  private static final int ENTRY_ACTION = 279;
  private static final String BID_OFFER_AND_TRADE = "012";

  private final LongSupplier clock;
  private final ArrayDeque<Runnable> underWay = new ArrayDeque<>();
  private final Map<String, Session> sessions = new HashMap<>();
  private @Nullable Line subscriber;
  private long executions;

  private static final class Session {
    final Map<Long, FixWriter> reports = new HashMap<>();
    long expected = 1;
    long next = 1;
  }

  PaperVenue(LongSupplier clock) {
    this.clock = clock;
  }

  ByteStream dial(ByteStream.Handler gateway) {
    Line line = new Line(gateway);
    underWay.add(() -> gateway.onOpen(line));
    return line;
  }

  /** Hands the gateway all that has been sent to it, and returns whether there was anything. */
  boolean deliver() {
    boolean any = !underWay.isEmpty();
    while (!underWay.isEmpty()) {
      underWay.remove().run();
    }
    return any;
  }

  /** Drops all that is on its way to the gateway. */
  void lose() {
    underWay.clear();
  }

  void quote(String symbol, long size) {
    if (subscriber != null) {
      FixWriter refresh = new FixWriter('X').add(ENTRY_COUNT, BID_OFFER_AND_TRADE.length());
      for (int i = 0; i < BID_OFFER_AND_TRADE.length(); i++) {
        refresh.add(ENTRY_ACTION, i < 2 ? '1' : '0');
        addEntry(refresh, i, size).add(Tags.SYMBOL, symbol);
      }
      subscriber.send(refresh);
    }
  }

  private FixWriter addEntry(FixWriter message, int kind, long size) {
    String time = FixValues.timestampText(clock.getAsLong());
    return message
        .add(ENTRY_TYPE, BID_OFFER_AND_TRADE.charAt(kind))
        .add(ENTRY_PRICE, PRICE)
        .add(ENTRY_SIZE, size)
        .add(ENTRY_DATE, time.substring(0, time.indexOf('-')))
        .add(ENTRY_TIME, time.substring(time.indexOf('-') + 1));
  }

  private final class Line implements ByteStream {
    private final Handler gateway;
    private final FixReader reader =
        new FixReader(FixVersion.FIX_4_4, MOST_FIELDS, MOST_VALUE_BYTES);
    private Session session = new Session();
    private String login = "";
    private boolean closed;

    Line(Handler gateway) {
      this.gateway = gateway;
    }

    @Override
    public void write(DirectBuffer buffer, int offset, int length) {
      reader.read(
          buffer,
          offset,
          length,
          message -> {
            hear(new Fields(message));
            return true;
          });
    }

    @Override
    public void flush() {}

    @Override
    public long backlogBytes() {
      return 0;
    }

    @Override
    public void close() {
      closed = true;
    }

    private void hear(Fields message) {
      long number = message.count(Tags.MSG_SEQ_NUM);
      if (message.type().equals(MsgTypes.LOGON)) {
        logOn(message.text(Tags.SENDER_COMP_ID), number);
      }
      session.expected += number == session.expected ? 1 : 0;
      switch (message.type()) {
        case MsgTypes.SEQUENCE_RESET -> session.expected = message.count(Tags.NEW_SEQ_NO);
        case MsgTypes.RESEND_REQUEST -> resend(message.count(Tags.BEGIN_SEQ_NO));
        case MsgTypes.TEST_REQUEST ->
            send(
                MsgTypes.begin(MsgTypes.HEARTBEAT)
                    .add(Tags.TEST_REQ_ID, message.text(Tags.TEST_REQ_ID)));
        case MsgTypes.LOGOUT -> send(MsgTypes.begin(MsgTypes.LOGOUT));
        case MsgTypes.NEW_ORDER -> {
          long quantity = message.count(Tags.ORDER_QTY);
          keepAndSend(report(message, '0', 0, quantity));
          keepAndSend(
              report(message, 'F', 1, quantity - 1)
                  .add(Tags.LAST_QTY, 1L)
                  .add(Tags.LAST_PX, PRICE));
          if (!message.is(Tags.TIME_IN_FORCE, "0")) {
            keepAndSend(report(message, '4', 1, 0));
          }
        }
        case MsgTypes.REPLACE ->
            keepAndSend(report(message, '5', 1, message.count(Tags.ORDER_QTY) - 1));
        case MsgTypes.CANCEL -> keepAndSend(report(message, '4', 1, 0));
        case DATA_REQUEST -> {
          subscriber = this;
          FixWriter snapshot =
              new FixWriter('W').add(Tags.SYMBOL, message.text(Tags.SYMBOL)).add(ENTRY_COUNT, 2L);
          send(addEntry(addEntry(snapshot, 0, 1), 1, 1));
        }
        default -> {}
      }
    }

    private void logOn(String name, long number) {
      login = name;
      session = number == 1 ? session : sessions.getOrDefault(name, session);
      sessions.put(name, session);
      send(MsgTypes.begin(MsgTypes.LOGON));
      if (number > session.expected) {
        send(
            MsgTypes.begin(MsgTypes.RESEND_REQUEST)
                .add(Tags.BEGIN_SEQ_NO, session.expected)
                .add(Tags.END_SEQ_NO, 0L));
      }
    }

    private FixWriter report(Fields request, char type, long filled, long leaves) {
      FixWriter report =
          MsgTypes.begin(MsgTypes.EXECUTION_REPORT)
              .add(Tags.ORDER_ID, COMP_ID)
              .add(Tags.EXEC_ID, ++executions)
              .add(Tags.EXEC_TYPE, type)
              .add(Tags.CUM_QTY, filled)
              .add(Tags.LEAVES_QTY, leaves)
              .add(Tags.TRANSACT_TIME, FixValues.timestampText(clock.getAsLong()));
      for (int tag :
          new int[] {Tags.CL_ORD_ID, Tags.ORIG_CL_ORD_ID, Tags.SYMBOL, Tags.SIDE, Tags.PRICE}) {
        if (!request.text(tag).isEmpty()) {
          report.add(tag, request.text(tag));
        }
      }
      return report;
    }

    private void resend(long from) {
      FixWriter again =
          MsgTypes.begin(MsgTypes.SEQUENCE_RESET)
              .add(Tags.POSS_DUP_FLAG, 'Y')
              .add(Tags.ORIG_SENDING_TIME, FixValues.timestampText(clock.getAsLong()));
      for (long number = from; number < session.next; number++) {
        FixWriter gapFill =
            MsgTypes.begin(MsgTypes.SEQUENCE_RESET)
                .add(Tags.GAP_FILL_FLAG, 'Y')
                .add(Tags.NEW_SEQ_NO, number + 1);
        sendAs(number, session.reports.getOrDefault(number, gapFill).behind(again));
      }
    }

    private void keepAndSend(FixWriter report) {
      session.reports.put(session.next, report);
      send(report);
    }

    private void send(FixWriter message) {
      sendAs(session.next++, message);
    }

    private void sendAs(long number, FixWriter message) {
      byte[] bytes = message.frame(FixVersion.FIX_4_4, COMP_ID, login, number, clock.getAsLong());
      underWay.add(
          () -> {
            if (!closed) {
              gateway.onBytes(this, new UnsafeBuffer(bytes), 0, bytes.length);
            }
          });
    }
  }
}
