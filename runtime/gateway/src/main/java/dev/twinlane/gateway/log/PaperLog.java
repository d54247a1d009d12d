package dev.twinlane.gateway.log;

import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.io.Site;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import org.agrona.DirectBuffer;

/** Stands in for the log in a warm-up. Both sites share one state, and nothing is stored. */
public final class PaperLog {
  private static final long LIFE = 1;

  private final GatewayState state;
  private final Map<Site, Proposer> proposers = new EnumMap<>(Site.class);
  private final ArrayDeque<DirectBuffer> proposals = new ArrayDeque<>();

  private record AtSite(GatewayState state, Proposer proposer) implements GatewayLog {
    @Override
    public boolean current() {
      return true;
    }

    @Override
    public boolean hasCompany() {
      return false;
    }

    @Override
    public long otherPulses() {
      return 0;
    }
  }

  public PaperLog(GatewayState state) {
    this.state = state;
  }

  /** Begins a site's one tenure. */
  public GatewayLog join(Site site, Input.Join join) {
    state.join(site, LIFE, join);
    Proposer proposer = new Proposer(site, proposals::add);
    proposer.begin(LIFE);
    proposers.put(site, proposer);
    return new AtSite(state, proposer);
  }

  /** Applies all that is proposed, and returns whether there was anything. */
  public boolean commit(long timeNs) {
    boolean any = !proposals.isEmpty();
    while (!proposals.isEmpty()) {
      DirectBuffer proposal = proposals.remove();
      Site site = Proposal.site(proposal, 0);
      state.moveTo(state.position() + 1, timeNs);
      if (state.admit(site, LIFE, Proposal.number(proposal, 0))) {
        String refusal = state.apply(site, Proposal.input(proposal, 0, proposal.capacity()));
        Objects.requireNonNull(proposers.get(site)).onApplied(refusal);
      }
    }
    return any;
  }

  /** Drops what a site has proposed, as its death would. */
  public void lose(Site site) {
    proposals.removeIf(proposal -> Proposal.site(proposal, 0) == site);
  }
}
