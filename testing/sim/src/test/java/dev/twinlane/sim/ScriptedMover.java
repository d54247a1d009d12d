package dev.twinlane.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.DataFile;
import dev.twinlane.admin.client.LaneMove;
import dev.twinlane.fakes.World;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.SymbolTable;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Lets the product's {@link LaneMove} run on a script's cluster. */
final class ScriptedMover implements LaneMove.Cluster {
  /** Runs before each of the move's calls, and may cut it off. */
  interface Interruption {
    void run() throws IOException;
  }

  private final Script script;
  private final Interruption interruption;

  /** Runs once the baggage has been read. */
  Runnable beforeArrival = () -> {};

  ScriptedMover(Script script, Interruption interruption) {
    this.script = script;
    this.interruption = interruption;
  }

  @Override
  public <T extends AdminMessage> T askLane(int lane, AdminMessage request, Class<T> answer)
      throws IOException {
    while (true) {
      Site leader = insist(site -> log(site, lane), new AdminMessage.Command(List.of())).getKey();
      interruption.run();
      Optional<AdminMessage> reply = attempt(log(leader, lane), request);
      if (reply.isPresent()) {
        return answer.cast(reply.get());
      }
    }
  }

  @Override
  public <T extends AdminMessage> T askWorker(Deployment at, AdminMessage request, Class<T> answer)
      throws IOException {
    return answer.cast(
        insist(site -> Names.endpoint(Names.worker(site, at.worker()), at.lane()), request)
            .getValue());
  }

  @Override
  public void command(int lane, Entry entry, boolean trial) throws IOException {
    if (entry instanceof LaneChange.Arrive && !trial) {
      beforeArrival.run();
    }

    long id = script.world.random().nextLong();
    insist(
        site -> log(site, lane),
        new AdminMessage.Command(List.of(Entry.CODEC.toBytes(entry)), id, 0, trial));
  }

  @Override
  public Deployment renumber(Deployment deployment, String claimedAs) throws IOException {
    command(
        Entry.Claim.LANE,
        new Entry.Claim(claimedAs, Setting.KINDS.size(), deployment.lane()),
        false);
    var claims =
        askLane(
            Entry.Claim.LANE,
            new DeployMessage.GetClaims(List.of(claimedAs)),
            DeployMessage.Claims.class);
    if (claims.claims().isEmpty()) {
      throw new IOException("the log node has restarted");
    }
    return deployment.withNumber(claims.claims().get(0).strategy());
  }

  @Override
  public void copy(Deployment.Code code, int from, int to) throws IOException {
    store(new Operator.Files(List.of(Strategies.jar()), List.of()), to);
  }

  @Override
  public void store(DataFile data, int lane) throws IOException {
    store(new Operator.Files(List.of(), List.of(Files.readAllBytes(data.path()))), lane);
  }

  @Override
  public SymbolTable symbols() {
    return SymbolTable.EMPTY;
  }

  private void store(Operator.Files files, int lane) throws IOException {
    interruption.run();
    List<Boolean> done = new ArrayList<>();
    script.stage.operator.store(lane, files, () -> done.add(true));
    script.runUntil(() -> !done.isEmpty());
  }

  @Override
  public void await(String what) {
    assertThat(script.nowNs()).as(what).isLessThan(10 * Script.PATIENCE_NS);
    script.runMs(200);
  }

  private Map.Entry<Site, AdminMessage> insist(
      Function<Site, String> endpoint, AdminMessage request) throws IOException {
    interruption.run();
    for (Site site = Site.NORTH; ; site = site.other()) {
      Optional<AdminMessage> reply = attempt(endpoint.apply(site), request);
      if (reply.isPresent()) {
        return Map.entry(site, reply.get());
      } else if (site == Site.SOUTH) {
        await("an answer to " + request);
      }
    }
  }

  private Optional<AdminMessage> attempt(String endpoint, AdminMessage request) {
    List<AdminMessage> replies = new ArrayList<>();
    script.stage.operator.askApart(endpoint, request, replies::add);
    long endNs = script.nowNs() + World.SECOND_NS;
    script.runUntil(() -> !replies.isEmpty() || script.nowNs() > endNs);
    Optional<AdminMessage> reply = replies.stream().findAny();
    if (!(reply.orElse(null) instanceof AdminMessage.Answer answer) || answer.refusal().isEmpty()) {
      return reply;
    } else if (!answer.retry()) {
      throw new BadInputException(answer.refusal());
    }
    return Optional.empty();
  }

  private static String log(Site site, int lane) {
    return Names.endpoint(Names.logNode(site), lane);
  }
}
