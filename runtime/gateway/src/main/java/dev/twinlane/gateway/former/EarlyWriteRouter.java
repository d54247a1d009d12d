package dev.twinlane.gateway.former;

import dev.twinlane.gateway.state.Effects;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.Input;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.order.Account;
import dev.twinlane.gateway.state.order.Book;
import dev.twinlane.gateway.state.order.LiveOrder;
import dev.twinlane.gateway.state.order.Router;
import dev.twinlane.gateway.state.order.StrategyTrack;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;

/** A router that lets no epoch trade while an early write of the last one is in doubt. */
class EarlyWriteRouter extends Router {
  private final FormerRelease former;

  EarlyWriteRouter(
      FormerRelease former, GatewayState state, Book book, long ownCancels, Effects effects) {
    super(state, book, ownCancels, effects);
    this.former = former;
  }

  /** Books a request that is written already, whatever has become of its order since. */
  LiveOrder addWritten(Login login, LiveOrder.Request request) {
    Order intent = request.intent();
    LiveOrder order =
        intent.kind == Order.Kind.NEW
            ? open(intent, request.id(), login)
            : book.reviveRoot(intent, login);
    book.awaitFirst(order, request);
    takeTurn(order);
    return order;
  }

  @Override
  protected void beginEpoch(Account account, Site site, Input.Fence fence) {
    super.beginEpoch(account, site, fence);
    former.counts.onFence(account);
    former.counts.bookParked(account);
  }

  @Override
  protected void beginTrading(Account account) {
    if (!former.earlyWrites.holds(account) && !former.counts.holds(account)) {
      former.counts.onTrading(account);
      account.inherited.begin(account.epoch, account.site);
      super.beginTrading(account);
    }
  }

  @Override
  protected void onSubmitted(Account account, Order intent) {
    super.onSubmitted(account, intent);
    account.inherited.onLogged(account.series, intent.id);
  }

  @Override
  public void halt(Input.Halt halt) {
    book.account(halt.strategy()).inherited.onCancel(halt.cancels());
    super.halt(halt);
  }

  @Override
  public void revoke(Account account) {
    if (account.right == Account.Right.TRADING) {
      account.inherited.onStopped(state.position());
    }
    super.revoke(account);
  }

  @Override
  protected boolean isHeldBack(StrategyTrack track, Order intent, Login login) {
    return super.isHeldBack(track, intent, login) || awaitsACount(track);
  }

  final boolean awaitsACount(StrategyTrack track) {
    return track.login() != null && former.counts.blocks(track);
  }

  @Override
  protected boolean mayLoseOneBefore(Login login, Order intent) {
    return former.mayLackWrites() || super.mayLoseOneBefore(login, intent);
  }
}
