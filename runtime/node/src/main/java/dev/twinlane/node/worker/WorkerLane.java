package dev.twinlane.node.worker;

import dev.twinlane.io.Agent;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.node.WorkerLaneId;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.AdminService;
import dev.twinlane.node.admin.BooksMessage;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.admin.HaltMessage;
import dev.twinlane.node.admin.LaneChangeMessage;
import dev.twinlane.node.admin.SignalMessage;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.node.link.Confirmation;
import dev.twinlane.node.link.Control;
import dev.twinlane.node.venue.Venue;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import dev.twinlane.wire.VenueMessage;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** One lane of a worker: it renews the lease, follows the control link, and drives the replicas. */
public final class WorkerLane implements Agent {
  /**
   * How often a lane with no replica renews and pings, which only makes its worker known. Most of a
   * large cluster's lanes are empty, and at the usual pace would flood the log nodes and the
   * exchange.
   */
  private static final long EMPTY_RENEWAL_NS = 1_000_000_000;

  private final Settings settings;
  private final Venue venue;
  private final LogLinks control;
  private final Emitter.Means means;
  private final Replicas replicas;
  private final ReplicaQuestions questions;
  private final Renewer renewer;
  private final Confirmation confirmation = new Confirmation();
  private final PauseReporter pauses;
  private final WorkerHalts halts;
  private final HiddenStateWatch watch;
  private final LateWatch lateWatch;
  private Control.@Nullable Assigned assigned;
  private long session;
  private boolean holdsRights;
  private boolean rightsChanged;
  private long renewAtNs;
  private long repeatAtNs;
  private long snapshotsDueAt;

  public WorkerLane(
      Environment environment,
      Topology topology,
      WorkerLaneId self,
      WorkerLoad load,
      WorkerHooks hooks,
      Venue venue) {
    this.settings = topology.settings();
    this.venue = venue;
    control = new LogLinks(environment, topology, self, ControlEvents::new, this::onControlLost);
    means =
        new Emitter.Means(environment, venue, new Lease(environment, venue), new Proposer(control));
    replicas = new Replicas(topology, self, control::endpoint, load, hooks, means);
    questions = new ReplicaQuestions(replicas);
    renewer = new Renewer(self, means, load, settings);
    pauses = new PauseReporter(means, control);
    halts = new WorkerHalts(means, replicas);
    watch = new HiddenStateWatch(environment, halts::onFound);
    lateWatch = new LateWatch(means, load);
    venue.onAnswer(this::onAnswer);
    AdminService.listen(environment, this::onRequest);
    InsightService.listen(environment, replicas);
  }

  private void onControlLost() {
    replicas.replay().redial();
  }

  private void onAnswer(VenueMessage.Answer answer) {
    ReplicaSlot slot = replicas.find(answer.strategy());
    if (slot != null) {
      slot.right.onAnswer(answer);
      replicas.wake(slot);
    }
    if (answer instanceof VenueMessage.Inherited) {
      renewAtNs = 0; // The emitter waits for this renewal, which commits along with its FENCED.
    }
  }

  private void onRequest(Link link, AdminMessage request) {
    Consumer<AdminMessage> answer = message -> AdminMessage.CODEC.send(link, message);
    if (request instanceof StatusMessage.GetStatus get) {
      WorkerReport.make(replicas, get, replicas.exchangeTimeNs(), answer);
    } else if (request instanceof BooksMessage.GetValuations get) {
      Paging.valuations(replicas.slots(), get.from(), replicas::exchangeTimeNs, answer);
    } else if (request instanceof BooksMessage.GetInventories get) {
      Paging.inventories(replicas.slots(), get.from(), replicas::exchangeTimeNs, answer);
    } else if (request instanceof DeployMessage.Describe describe) {
      WorkerReport.books(
          replicas.find(describe.strategy()),
          replicas.faultTraces(),
          replicas::exchangeTimeNs,
          answer);
    } else if (request instanceof SignalMessage.GetMissed get) {
      questions.ask(get, means.environment().nowNs(), answer);
    } else if (request instanceof LaneChangeMessage.GetCarriedState get) {
      WorkerReport.carriedState(replicas.find(get.strategy()), get, answer);
    } else if (request instanceof BooksMessage.GetManual get) {
      questions.ask(get, means.environment().nowNs(), answer);
    } else if (request instanceof AdminMessage.ReadBack) {
      replicas.snapshots().readBack();
      answer.accept(AdminMessage.Answer.DONE);
    } else if (request instanceof AdminMessage.ProbeDisk) {
      replicas.snapshots().probeDisk(() -> answer.accept(AdminMessage.Answer.DONE));
    } else if (request instanceof HaltMessage.Latch latch) {
      halts.onRequest(latch, answer);
    } else if (request instanceof AdminMessage.Command command && asksForSnapshots(command)) {
      replicas.snapshots().takeAll();
      answer.accept(AdminMessage.Answer.DONE);
    } else if (request instanceof DeployMessage.Prepare prepare) {
      replicas.reviser().prepare(replicas.find(prepare.deployment().strategy()), prepare, answer);
    } else if (request instanceof DeployMessage.Weigh weigh) {
      replicas.reviser().weigh(replicas.find(weigh.strategy()), answer);
    } else if (request instanceof DeployMessage.CheckHeap check) {
      replicas.reviser().checkHeap(check.bytes(), answer);
    } else {
      throw new BadInputException("a worker only reports its status, prepares changes and halts");
    }
  }

  @Override
  public long poll(long nowNs) {
    boolean resting = replicas.slots().isEmpty() && nowNs < renewAtNs;
    long deadlineNs = Math.min(resting ? renewAtNs : venue.poll(nowNs), control.poll(nowNs));
    if (venue.session() != session) {
      session = venue.session();
      rightsChanged = true;
      replicas.slots().forEach(replicas::wake);
      renewAtNs = 0;
    }
    if (nowNs >= repeatAtNs) {
      repeatAtNs = nowNs + settings.failureTimeoutNs() / 2;
      replicas.repeatProposals();
      halts.repeatProposals();
      watch.poll(replicas.slots(), nowNs);
    }
    deadlineNs = Math.min(deadlineNs, replicas.poll(nowNs));
    deadlineNs = Math.min(deadlineNs, lateWatch.poll(replicas, nowNs));
    questions.poll(nowNs);
    halts.poll(nowNs);
    if (nowNs >= renewAtNs) {
      renewAtNs = nowNs + (replicas.slots().isEmpty() ? EMPTY_RENEWAL_NS : settings.renewalNs());
      control.onAsked(nowNs);
      renewer.ask(replicas, nowNs);
      holdsRights = rightsChanged ? emitsForAny() : holdsRights;
      rightsChanged = false;
      means.environment().setUrgent(holdsRights);
      pauses.look(holdsRights, nowNs);
    }
    return Math.min(deadlineNs, renewAtNs);
  }

  private boolean emitsForAny() {
    List<ReplicaSlot> slots = replicas.slots();
    for (int i = 0; i < slots.size(); i++) {
      if (slots.get(i).right.named()) {
        return true;
      }
    }
    return false;
  }

  /** A worker takes this one command directly, since snapshots matter most when the log is lost. */
  private static boolean asksForSnapshots(AdminMessage.Command command) {
    return command.entries().size() == 1
        && Entry.CODEC.fromBytes(command.entries().get(0)) instanceof Entry.TakeSnapshots;
  }

  private void onStanding(Control.Standing standing) {
    ReplicaSlot slot = replicas.find(standing.strategy());
    rightsChanged |= slot == null || slot.standing.holder() != standing.holder();
    if (slot == null) {
      if (assigned == null || assigned.deployment().strategy() != standing.strategy()) {
        throw new MalformedException("a standing came before its assignment");
      }
      ReplicaSlot added = new ReplicaSlot(assigned, standing, means);
      halts.applyTo(added);
      if (replicas.slots().isEmpty()) {
        renewAtNs = 0;
      }
      replicas.add(added);
    } else if (standing.position() >= slot.standing.position()) {
      // Older standings are ignored. A log node that has restarted may send them again.
      replicas.update(slot, standing);
    }
  }

  private final class ControlEvents implements LinkHandler {
    @Override
    public void onOpen(Link link) {
      renewAtNs = 0;
    }

    @Override
    public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
      if (Codec.tag(buffer, offset) == Confirmation.TAG) {
        confirmation.read(buffer, offset, length);
        means.lease().confirm(confirmation);
        return;
      }
      Control message = Control.CODEC.decode(buffer, offset, length);
      if (message instanceof Control.Standing standing) {
        onStanding(standing);
      } else if (message instanceof Control.Cancelled news) {
        ReplicaSlot slot = replicas.find(news.strategy());
        if (slot != null) {
          slot.right.onCancelled(news);
        }
      } else if (message instanceof Control.LogTime present) {
        venue.clock().onReported(present.timeNs());
        venue.clock().onEstimate(present.likelyNs());
      } else if (message instanceof Control.Assigned next) {
        assigned = next;
      } else if (message instanceof Control.Latch latch) {
        halts.onRelayed(latch.halt());
      } else if (message instanceof Control.HaltsLogged logged) {
        halts.onLogged(logged.ids());
      } else if (message instanceof Control.SnapshotsDue due && due.position() > snapshotsDueAt) {
        snapshotsDueAt = due.position();
        replicas.snapshots().takeAll();
      }
    }
  }
}
