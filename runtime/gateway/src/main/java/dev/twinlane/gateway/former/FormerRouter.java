package dev.twinlane.gateway.former;

import dev.twinlane.gateway.state.Effects;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.login.AwaitedRequest;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.order.Account;
import dev.twinlane.gateway.state.order.Book;
import dev.twinlane.gateway.state.order.LiveOrder;
import dev.twinlane.gateway.state.order.StrategyTrack;
import dev.twinlane.io.Site;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Order;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Routes as release 0.4 did. A stored log of cluster version 3 must give each number to the request
 * that went out under it, so this must not change, faults included.
 */
final class FormerRouter extends EarlyWriteRouter {
  FormerRouter(
      FormerRelease former, GatewayState state, Book book, long ownCancels, Effects effects) {
    super(former, state, book, ownCancels, effects);
  }

  @Override
  protected void onSubmitted(Account account, Order intent) {
    account.inherited.onLogged(account.series, intent.id);
  }

  @Override
  protected boolean isToBeDoomed(
      Account account, LiveOrder order, CancelScope scope, long untilNs) {
    return scope.covers(order.root);
  }

  @Override
  protected void askAgainIfEnded(LiveOrder order) {}

  @Override
  public void onWithdrawn(Input.Withdraw why, List<AwaitedRequest> dead) {
    giveBack(dead);
  }

  @Override
  protected boolean mayTradeMeanwhile() {
    return state.venues().size() != 1;
  }

  @Override
  protected void onSent(LiveOrder order, Order intent) {
    takeTurn(order);
  }

  @Override
  protected boolean watchesForStuckChanges() {
    return false;
  }

  @Override
  protected boolean needsItsEmittersWord(StrategyTrack track, Order head) {
    return true;
  }

  @Override
  protected boolean isBeyondObjection(Order intent, @Nullable LiveOrder order) {
    return false;
  }

  @Override
  protected boolean isHeldBack(StrategyTrack track, Order intent, Login login) {
    return awaitsACount(track);
  }

  @Override
  protected @Nullable Site punctualHolder(StrategyTrack track, Login login) {
    return login.licence == null || login.licence.hasLapsed(state.timeNs())
        ? null
        : login.licence.site();
  }

  @Override
  protected boolean isCrowded(Login login) {
    return false;
  }
}
