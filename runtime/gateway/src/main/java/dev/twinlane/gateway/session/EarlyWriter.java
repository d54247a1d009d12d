package dev.twinlane.gateway.session;

import dev.twinlane.gateway.log.GatewayLog;
import dev.twinlane.gateway.log.Proposer;
import dev.twinlane.gateway.state.EarlyWrites;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.OrderBytes;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import java.util.ArrayDeque;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Takes what a site's emitters send. It writes an intent at once if the committed state allows
 * that, and nothing of the same strategy that is on its way to the log could object.
 */
public final class EarlyWriter {
  private final Site site;
  private final GatewayLog log;
  private final List<LoginHolder> holders;
  private final Int2ObjectHashMap<UnderWay> byStrategy = new Int2ObjectHashMap<>();
  private int unlogged;

  /** One strategy's inputs that are not applied yet. */
  private final class UnderWay {
    final ArrayDeque<EarlyWrites.Plan> written = new ArrayDeque<>();
    int others;
    final Proposer.Outcome onOther = refusal -> others--;
    final Proposer.Outcome onWritten =
        refusal -> {
          written.remove();
          unlogged--;
        };

    /**
     * A later leg may only follow the leg before it on its connection. That need not be the last
     * intent to come, since a new emitter skips what it has inherited.
     */
    boolean allow(EarlyWrites.Plan plan) {
      Order intent = plan.request().intent();
      for (EarlyWrites.Plan earlier : written) {
        if (earlier.request().intent().rootId == intent.rootId
            || (earlier.venue() == plan.venue() && earlier.connection() != plan.connection())) {
          return false;
        }
      }
      return !intent.linked
          || (!written.isEmpty()
              && written.getLast().connection() == plan.connection()
              && written.getLast().request().intent().id == intent.id - 1);
    }
  }

  /** The holders go by venue. */
  public EarlyWriter(Site site, GatewayLog log, List<LoginHolder> holders) {
    this.site = site;
    this.log = log;
    this.holders = holders;
  }

  /** Call it only during a tenure. */
  public void submit(long epoch, Order sent) {
    Order intent = new Order();
    intent.copyFrom(sent);
    UnderWay underWay = of(intent.strategy);
    EarlyWrites.Plan plan =
        underWay.others == 0 && unlogged < EarlyWrites.MOST_UNLOGGED && log.prompt()
            ? log.state().earlyWrites().plan(site, epoch, intent, unlogged)
            : null;
    if (plan != null
        && underWay.allow(plan)
        && holders.get(plan.venue()).writeEarly(plan, epoch, underWay.onWritten)) {
      underWay.written.add(plan);
      unlogged++;
    } else {
      propose(intent.strategy, new Input.Submit(epoch, OrderBytes.of(intent)));
    }
  }

  /** Proposes an input that none of the strategy's later intents may pass. */
  public void propose(int strategy, Input input) {
    UnderWay underWay = of(strategy);
    underWay.others++;
    log.proposer().propose(input, underWay.onOther);
  }

  public void onTenureEnded() {
    byStrategy.clear();
    unlogged = 0;
  }

  private UnderWay of(int strategy) {
    return byStrategy.computeIfAbsent(strategy, any -> new UnderWay());
  }
}
