package dev.twinlane.sim;

import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.World;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.node.link.Confirmation;
import dev.twinlane.node.link.Control;
import dev.twinlane.node.link.JarClient;
import dev.twinlane.node.link.Renewal;
import dev.twinlane.node.link.Streaming;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Ticks;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What an operator or a faulty peer should not have sent is refused, while trading goes on. */
class BadRequestsTest {
  private static final String LEADER = "south.log/0";
  private static final String FOLLOWER = "north.log/0";

  private final Script script = new Script(longDay());
  private final Deployment deployed = script.stage.plan.deployments().get(0);
  private final long changes = changes();

  @AfterEach
  void nothingWasHarmed() {
    script.finish();
    assertThat(changes()).as("elections, grants and restarts").isEqualTo(changes);
  }

  @Test
  void refusedCommandsSayWhyAndLogNothing() {
    String jar = deployed.jarHash();
    assertRefused("taken by juggler-0", deploy(0, 0, 1, jar, 1, 1 << 16));
    assertRefused("needs a number", deploy(-1, 0, 1, jar, 1, 1 << 16));
    assertRefused("another lane", deploy(9, 1, 1, jar, 1, 1 << 16));
    assertRefused("no worker 2", deploy(9, 0, 2, jar, 1, 1 << 16));
    assertRefused("not uploaded", deploy(9, 0, 1, "00", 1, 1 << 16));
    assertRefused("needs symbols", deploy(9, 0, 1, jar, Ticks.MAX_SYMBOLS, 1 << 16));
    assertRefused("state", deploy(9, 0, 1, jar, 1, -1));
    assertRefused("no such strategy", new Entry.Rebuild(9));
    assertRefused("no worker 2", new Entry.TakeSnapshots(Site.NORTH, 2));
    assertRefused("no worker -1", new Entry.Handover(Site.NORTH, -1, true));
    assertRefused("south is not gone", new Entry.SiteGone(Site.SOUTH));
    assertRefused("not a command", new Entry.Grant(0, Site.SOUTH, 1));
    assertRefused(
        "not a command", new Entry.Handover(Site.NORTH, 0, true), new Entry.HistoryLost("no"));
    assertThat(script.lane(SOUTH_LOG).strategies()).hasSameSizeAs(Setting.KINDS);
  }

  @Test
  void requestsToTheWrongNodeAreRefused() {
    AdminMessage drain = command(new Entry.Handover(Site.NORTH, 0, true));
    assertThat(script.ask(FOLLOWER, drain))
        .isEqualTo(new AdminMessage.Answer("lane 0 is not led from north", true));
    assertThat(refusal(Names.WITNESS, drain)).contains("takes no commands");
    assertThat(refusal("north.worker1/0", drain)).contains("only reports its status");
    assertThat(refusal(LEADER, AdminMessage.Answer.DONE)).contains("does not take");
    assertThat(refusal(LEADER, new DeployMessage.PutJar(new byte[AdminMessage.MAX_JAR_BYTES + 1])))
        .contains("at most");
  }

  @Test
  void malformedFrameClosesItsLinkWithAnAlarm() {
    script.tap.expectMalformedFrames();
    byte[] status = AdminMessage.CODEC.toBytes(new StatusMessage.GetStatus(true));
    for (String endpoint : List.of(LEADER, "north.worker1/0", Names.WITNESS)) {
      assertSpoiledFormsClose(Names.OPERATOR, endpoint, AdminMessage.SERVICE, status);
    }
    byte[] cutShort = {(byte) Entry.CODEC.tagOf(Entry.Rebuild.class), 1};
    assertCloses(
        Names.OPERATOR,
        LEADER,
        AdminMessage.SERVICE,
        AdminMessage.CODEC.toBytes(new AdminMessage.Command(List.of(cutShort))));
    for (Site site : Site.values()) {
      String worker = Names.worker(site, 1);
      String lane = Names.endpoint(Names.logNode(site), 0);
      byte[] subscribe =
          Streaming.CODEC.toBytes(new Streaming.Subscribe(1, 0, 0, new int[] {0}, 99));
      assertCloses(worker, lane, Streaming.SERVICE, subscribe);
      assertSpoiledFormsClose(worker, lane, Streaming.SERVICE, subscribe);
      assertCloses(
          worker, lane, Streaming.SERVICE, Streaming.CODEC.toBytes(new Streaming.Trimmed(1, 1)));
      assertSpoiledFormsClose(
          worker, lane, JarClient.SERVICE, JarClient.CODEC.toBytes(new JarClient.Get("00")));
      assertSpoiledFormsClose(
          worker, lane, Control.SERVICE, Entry.CODEC.toBytes(new Entry.Release(0, 1)));
    }
  }

  @Test
  void workerMayProposeOnlyForItself() {
    script.tap.expectMalformedFrames();
    UnsafeBuffer acceptance = new UnsafeBuffer(new byte[Report.BYTES]);
    new Report().write(acceptance, 0);
    assertCloses(NORTH_WORKER, FOLLOWER, Control.SERVICE, acceptance.byteArray());
    for (Entry entry :
        List.of(
            new Entry.Grant(0, Site.SOUTH, 1),
            new Entry.HistoryLost("no"),
            new Entry.Lease(Site.SOUTH, 1, 1, 1, 1, 1, new int[0], List.of()),
            new Entry.LeaseLimit(1, 0),
            new Entry.Hashes(Site.NORTH, 1, List.of()),
            new Entry.SnapshotsHeld(Site.NORTH, 1, 0, 1, 2, 2))) {
      assertCloses(SOUTH_WORKER, LEADER, Control.SERVICE, Entry.CODEC.toBytes(entry));
    }
    assertCloses(SOUTH_WORKER, LEADER, Control.SERVICE, renewal(Site.NORTH, 1));
    assertCloses(SOUTH_WORKER, LEADER, Control.SERVICE, renewal(Site.SOUTH, 2));
    UnsafeBuffer confirmation = new UnsafeBuffer(new byte[Confirmation.BYTES]);
    new Confirmation().write(confirmation);
    assertCloses(SOUTH_WORKER, LEADER, Control.SERVICE, confirmation.byteArray());
    assertSpoiledFormsClose(SOUTH_WORKER, LEADER, Control.SERVICE, renewal(Site.SOUTH, 1));
    assertThat(script.node(NORTH_LOG).alarms()).anyMatch(a -> a.contains("speak for the exchange"));
  }

  private static byte[] renewal(Site site, int worker) {
    Renewal renewal = new Renewal();
    renewal.site = site;
    renewal.worker = worker;
    ExpandableArrayBuffer frame = new ExpandableArrayBuffer();
    int length = renewal.write(frame);
    return Arrays.copyOf(frame.byteArray(), length);
  }

  private void assertSpoiledFormsClose(String from, String to, String service, byte[] sound) {
    assertCloses(from, to, service, new byte[] {-1, -1, -1});
    assertCloses(from, to, service, Arrays.copyOf(sound, sound.length + 1));
    if (sound.length > 1) {
      assertCloses(from, to, service, Arrays.copyOf(sound, sound.length - 1));
      byte[] noise = sound.clone();
      Arrays.fill(noise, 1, noise.length, (byte) -1);
      assertCloses(from, to, service, Arrays.copyOf(noise, noise.length + 1));
    }
  }

  private void assertCloses(String from, String to, String service, byte[] frame) {
    List<String> alarms = script.node(Names.nodeOf(to)).alarms();
    int before = alarms.size();
    OneFrame caller = new OneFrame(frame);
    script.world.start(
        script.extraEndpoint(from),
        environment -> {
          environment.network().connect(to, service, caller);
          return nowNs -> Long.MAX_VALUE;
        });
    script.runUntil(() -> caller.closed);
    assertThat(alarms.subList(before, alarms.size()))
        .singleElement()
        .asString()
        .startsWith("malformed frame from " + from);
  }

  private void assertRefused(String reason, Entry... entries) {
    assertThat(refusal(LEADER, command(entries))).contains(reason);
  }

  private String refusal(String endpoint, AdminMessage request) {
    AdminMessage.Answer answer = (AdminMessage.Answer) script.ask(endpoint, request);
    assertThat(answer.retry()).isFalse();
    return answer.refusal();
  }

  private long changes() {
    return script.count("election") + script.count("grant") + script.count("restart");
  }

  private Entry deploy(int strategy, int lane, int worker, String jar, int symbol, long bytes) {
    return new Entry.Deploy(
        new Deployment(
            strategy,
            "new",
            lane,
            Site.NORTH,
            worker,
            jar,
            "juggler",
            Map.of(),
            new int[] {symbol},
            bytes,
            deployed.limits()));
  }

  private static AdminMessage command(Entry... entries) {
    return new AdminMessage.Command(Stream.of(entries).map(Entry.CODEC::toBytes).toList());
  }

  private static Setting longDay() {
    Setting setting = Setting.northTrades(1);
    setting.marketNs = 10 * World.SECOND_NS;
    return setting;
  }

  private static final class OneFrame implements LinkHandler {
    private final byte[] frame;
    boolean closed;

    OneFrame(byte[] frame) {
      this.frame = frame;
    }

    @Override
    public void onOpen(Link link) {
      link.send(new UnsafeBuffer(frame), 0, frame.length);
    }

    @Override
    public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {}

    @Override
    public void onClose(Link link) {
      closed = true;
    }
  }
}
