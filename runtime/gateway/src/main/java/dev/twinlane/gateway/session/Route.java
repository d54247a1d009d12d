package dev.twinlane.gateway.session;

import dev.twinlane.gateway.LoginSettings;
import dev.twinlane.gateway.SessionRules.Field;
import dev.twinlane.io.ByteStream;
import dev.twinlane.io.Site;
import java.util.List;

/** How one site reaches one login, and which of the login's addresses it tries next. */
final class Route {
  final String login;
  final String compId;
  final String target;
  final List<Field> logonTags;
  final List<Field> headerTags;
  private final List<ByteStream.Target> addresses;

  /** How many attempts have got no session. */
  private int turn;

  Route(SiteContext context, String login, Site site) {
    LoginSettings settings = context.venue().settingsOf(login);
    this.login = login;
    compId = context.venue().plain(login);
    target = settings.target();
    logonTags = settings.logonTags();
    headerTags = settings.at(site).headerTags();
    addresses = context.venue().addresses(login, site, context.passwords());
  }

  /** Goes round the configured addresses, and in each round to another that their names have. */
  ByteStream.Target address() {
    return addresses.get(turn % addresses.size()).atTurn(turn / addresses.size());
  }

  void onNoSession() {
    turn = Math.max(0, turn + 1);
  }

  /** The first address is the preferred one. */
  void startOver() {
    turn = 0;
  }
}
