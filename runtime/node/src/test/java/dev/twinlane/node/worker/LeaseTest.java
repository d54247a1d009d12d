package dev.twinlane.node.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.World;
import dev.twinlane.io.Environment;
import dev.twinlane.node.link.Confirmation;
import dev.twinlane.node.venue.RoundTrips;
import dev.twinlane.node.venue.Venue;
import dev.twinlane.node.venue.VenueClock;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Submission;
import dev.twinlane.wire.VenueMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LeaseTest {
  private static final long LEASE_NS = Settings.DEFAULTS.leaseNs();

  private final World world = new World(1);
  private final Connection venue = new Connection();
  private final Environment environment = environment();
  private final VenueClock clock = new VenueClock(environment);
  private final Lease lease = new Lease(environment, venue);

  @BeforeEach
  void echo() {
    clock.onEcho(environment.nowNs(), world.nowNs());
  }

  @Test
  void endsWhenTheWallClockShowsThatTheMonotonicOneStoodStill() {
    lease.confirm(confirmation(1, environment.nowNs()));
    suspend();
    assertThat(lease.valid()).as("valid after the suspension").isFalse();
  }

  @Test
  void endsWhenTheLogShowsThatBothClocksStoodStill() {
    long askedNs = environment.nowNs();
    long pingArrivedNs = world.nowNs();
    suspend();
    world.node("north.worker1").jumpWallClock(-3_000);
    clock.onReported(world.nowNs());
    clock.onEcho(askedNs, pingArrivedNs);
    lease.confirm(confirmation(1, askedNs));
    assertThat(lease.valid()).as("valid on answers from before the suspension").isFalse();

    world.runFor(World.MILLISECOND_NS);
    echo();
    assertThat(lease.valid()).as("valid on a renewal from before the suspension").isFalse();
    lease.confirm(confirmation(1, environment.nowNs()));
    assertThat(lease.valid()).isTrue();
  }

  static Confirmation confirmation(long holder, long askedNs) {
    Confirmation confirmation = new Confirmation();
    confirmation.holder = holder;
    confirmation.askedNs = askedNs;
    confirmation.lengthNs = LEASE_NS;
    return confirmation;
  }

  private void suspend() {
    world.node("north.worker1").suspendFor(3 * World.SECOND_NS);
    world.runFor(3 * World.SECOND_NS);
  }

  @Test
  void runsFromWhenItWasAskedForAndEndsBeforeTheLeaderStopsWaiting() {
    long askedNs = environment.nowNs();
    world.runFor(LEASE_NS / 2);
    assertThat(lease.valid()).isFalse();
    lease.confirm(confirmation(1, askedNs));
    assertThat(lease.valid()).isTrue();

    world.runFor(LEASE_NS * 45 / 100);
    assertThat(lease.valid()).isFalse();
  }

  @Test
  void h7ConfirmationThatWasHeldUpRenewsNothing() {
    long askedNs = environment.nowNs();
    world.runFor(LEASE_NS);
    lease.confirm(confirmation(1, askedNs));

    assertThat(lease.valid()).isFalse();
  }

  @Test
  void confirmationForAnEarlierLifeDoesNotHideLaterOnes() {
    venue.session = 0;
    lease.confirm(confirmation(0, environment.nowNs() + World.SECOND_NS));
    venue.session = 1;
    lease.confirm(confirmation(1, environment.nowNs()));
    assertThat(lease.valid()).isTrue();
  }

  @Test
  void h9EndsWithItsExchangeConnection() {
    Confirmation renewed = confirmation(1, environment.nowNs());
    lease.confirm(renewed);
    venue.session = 2;
    lease.confirm(renewed);

    assertThat(lease.valid()).isFalse();
  }

  private Environment environment() {
    List<Environment> made = new ArrayList<>();
    world.start(
        "north.worker1/0",
        fresh -> {
          made.add(fresh);
          return venue;
        });
    return made.get(0);
  }

  private final class Connection implements Venue {
    @Override
    public long dayEndedNs() {
      return 0;
    }

    long session = 1;

    @Override
    public long session() {
      return session;
    }

    @Override
    public RoundTrips echoes() {
      return new RoundTrips();
    }

    @Override
    public boolean echoing() {
      return true;
    }

    @Override
    public VenueClock clock() {
      return clock;
    }

    @Override
    public void fence(int strategy, long epoch, int series, String name) {}

    @Override
    public void onAnswer(Consumer<VenueMessage.Answer> listener) {}

    @Override
    public void send(Submission submission) {}

    @Override
    public void cancelAll(int strategy, CancelScope scope, long knownNs) {}

    @Override
    public void flush() {}

    @Override
    public long poll(long nowNs) {
      return Long.MAX_VALUE;
    }
  }
}
