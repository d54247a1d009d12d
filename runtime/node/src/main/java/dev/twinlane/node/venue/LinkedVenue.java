package dev.twinlane.node.venue;

import dev.twinlane.gateway.state.order.OrderBytes;
import dev.twinlane.io.About;
import dev.twinlane.io.Dialer;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Milestone;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Submission;
import dev.twinlane.wire.Topology;
import dev.twinlane.wire.VenueMessage;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The order connection to the simulated exchange or the gateway. */
public final class LinkedVenue implements Venue, LinkHandler {
  /** A gateway reads about so many intents from a link in one round. */
  private static final int MOST_UNREAD = 2048;

  private final Environment environment;
  private final VenueMessage.Login login;
  private final Settings settings;
  private final Dialer dialer;
  private final VenueClock clock;
  private final RoundTrips echoes = new RoundTrips();
  private final UnsafeBuffer frame = new UnsafeBuffer(new byte[Submission.BYTES]);
  private final boolean toGateway;
  private long session;
  private long dayEndedNs;
  private long timeOfTodayNs;
  private long pingAtNs;
  private long intentsSent;
  private long intentsRead;

  /** The echo of a ping from this time on shows that {@link #intentsMarked} have been read. */
  private long markedNs;

  private long intentsMarked;
  private boolean echoing;
  private boolean takesDates;
  private Consumer<VenueMessage.Answer> listener = answer -> {};

  public LinkedVenue(Environment environment, String endpoint, Topology topology, int lane) {
    this.environment = environment;
    this.login = new VenueMessage.Login(topology.clusterId(), lane);
    this.settings = topology.settings();
    this.toGateway = topology.hasGateway();
    this.clock = new VenueClock(environment);
    this.dialer = new Dialer(environment, endpoint, VenueMessage.SERVICE, this);
  }

  @Override
  public long session() {
    return session;
  }

  @Override
  public RoundTrips echoes() {
    return echoes;
  }

  @Override
  public boolean echoing() {
    return echoing;
  }

  @Override
  public VenueClock clock() {
    return clock;
  }

  @Override
  public long timeOfTodayNs() {
    return timeOfTodayNs;
  }

  @Override
  public long dayEndedNs() {
    return dayEndedNs;
  }

  @Override
  public void fence(int strategy, long epoch, int series, String name) {
    VenueMessage.CODEC.send(dialer.link(), new VenueMessage.Fence(strategy, epoch, series, name));
  }

  @Override
  public boolean isGateway() {
    return toGateway;
  }

  @Override
  public void declare(long epoch, Order intent) {
    VenueMessage.CODEC.send(dialer.link(), new VenueMessage.Declare(epoch, OrderBytes.of(intent)));
  }

  @Override
  public void onAnswer(Consumer<VenueMessage.Answer> listener) {
    this.listener = listener;
  }

  @Override
  public void send(Submission submission) {
    Link link = dialer.link();
    if (link != null) {
      submission.write(frame, 0);
      link.send(frame, 0, Submission.BYTES);
      environment.passed(Milestone.SENT, OrderIds.position(submission.order.id));
      intentsSent++;
      if (toGateway
          && intentsMarked == intentsRead
          && intentsSent - intentsRead >= MOST_UNREAD / 2) {
        intentsMarked = intentsSent;
        markedNs = environment.nowNs();
        ping(markedNs);
      }
    }
  }

  @Override
  public boolean isCrowded() {
    return toGateway && intentsSent - intentsRead >= MOST_UNREAD;
  }

  @Override
  public long intentsRead() {
    return intentsRead;
  }

  @Override
  public void cancelAll(int strategy, CancelScope scope, long asOfNs) {
    long dateNs = takesDates ? Math.max(1, asOfNs) : 0;
    VenueMessage.CODEC.send(dialer.link(), new VenueMessage.CancelAll(strategy, scope, dateNs));
  }

  @Override
  public void onHalted(int strategy) {
    if (toGateway) {
      VenueMessage.CODEC.send(dialer.link(), new VenueMessage.Halted(strategy));
    }
  }

  @Override
  public void flush() {
    Link link = dialer.link();
    if (link != null) {
      link.flush();
    }
  }

  @Override
  public long poll(long nowNs) {
    if (nowNs >= pingAtNs) {
      pingAtNs = nowNs + Math.min(settings.renewalNs(), VenueClock.FRESH_NS);
      if (echoing && session != 0 && echoes.overdueNs(nowNs) > settings.readyLagNs() * 3 / 2) {
        environment.alarm(About.ALL, "the exchange stopped echoing; holding back every order");
        echoing = false;
      }
      ping(nowNs);
    }
    return Math.min(pingAtNs, dialer.poll(nowNs));
  }

  private void ping(long nowNs) {
    VenueMessage.CODEC.send(dialer.link(), new VenueMessage.Ping(nowNs));
    echoes.onSent(nowNs);
  }

  @Override
  public void onOpen(Link link) {
    VenueMessage.CODEC.send(link, login);
    pingAtNs = 0;
  }

  @Override
  public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
    VenueMessage message = VenueMessage.CODEC.decode(buffer, offset, length);
    if (message instanceof VenueMessage.Echo echo) {
      onEcho(echo);
    } else if (message instanceof VenueMessage.Answer answer) {
      listener.accept(answer);
    } else {
      throw new MalformedException("expected an echo or an answer to an emitter");
    }
  }

  private void onEcho(VenueMessage.Echo echo) {
    echoing = true;
    intentsRead = echo.sentNs() >= markedNs ? intentsMarked : intentsRead;
    echoes.onAnswered(echo.sentNs(), environment.nowNs());
    clock.onEcho(echo.sentNs(), echo.timeNs());
    dayEndedNs = echo.dayEndedNs();
    timeOfTodayNs =
        echo.mayOpenNs() == 0 ? echo.timeNs() : Math.min(echo.timeNs(), echo.mayOpenNs() - 1);
    takesDates = echo.takesDates();
    if (session == 0) {
      session = environment.random().nextLong() | 1;
    }
  }

  @Override
  public void onClose(Link link) {
    session = 0;
    intentsMarked = intentsSent;
    intentsRead = intentsSent;
    clock.reset();
  }
}
