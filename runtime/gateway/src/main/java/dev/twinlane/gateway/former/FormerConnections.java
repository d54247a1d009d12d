package dev.twinlane.gateway.former;

import dev.twinlane.gateway.state.Effects;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.login.Connections;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.order.Router;
import dev.twinlane.gateway.state.report.Answers;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.io.Site;

/** Connections whose holders may have a licence, or may have left a count behind. */
final class FormerConnections extends Connections {
  private final LostWriteCounts counts;

  FormerConnections(
      LostWriteCounts counts, GatewayState state, Router router, Answers answers, Effects effects) {

    super(state, router, answers, effects);
    this.counts = counts;
  }

  @Override
  protected boolean isFree(Login login) {
    return super.isFree(login) && login.licence == null;
  }

  @Override
  protected void onRenumbered(Login login) {
    counts.onLost(login);
    counts.onRenumbered(login);
  }

  @Override
  protected String whyItLooksMistaken(Login login, Input.Restart restart, boolean renumbered) {
    return state.isAtLeast4() ? super.whyItLooksMistaken(login, restart, renumbered) : "";
  }

  @Override
  public void free(Site site, String why) {
    state.logins().stream()
        .filter(login -> login.licence != null && login.licence.site() == site)
        .forEach(counts::onLost);
    super.free(site, why);
  }

  @Override
  protected void open(Login login) {
    counts.open(login);
  }

  @Override
  protected boolean showsTheDelay(Execution news) {
    return !state.isAtLeast4() || super.showsTheDelay(news);
  }

  @Override
  protected void read(Login login, Execution news) {
    counts.apply(login, news);
  }
}
