package dev.twinlane.gateway.session;

import dev.twinlane.gateway.LoginSettings;
import dev.twinlane.gateway.SessionRules.Field;
import dev.twinlane.io.ByteStream;
import dev.twinlane.io.Site;
import java.util.List;
import java.util.Optional;

/** How one site reaches one login, and which of the login's addresses it tries next. */
final class Route {
  final String login;
  final String compId;
  final String target;
  final Heartbeats heartbeats;
  final List<Field> logonTags;
  final List<Field> headerTags;

  /** A Logon's tag replaces the header's of the same number, and an empty one leaves that out. */
  final List<Field> logonHeaderTags;

  private final List<ByteStream.Target> addresses;

  /** How many attempts have got no session that lasted. */
  private int turn;

  Route(SiteContext context, String login, Site site, Heartbeats heartbeats) {
    this.heartbeats = heartbeats;
    LoginSettings settings = context.venue().settingsOf(login);
    this.login = login;
    compId = settings.sender();
    target = settings.target();
    headerTags = settings.at(site).headerTags();
    logonHeaderTags =
        headerTags.stream()
            .map(usual -> withTag(settings.logonTags(), usual.tag()).orElse(usual))
            .filter(field -> !field.value().isEmpty())
            .toList();
    logonTags =
        settings.logonTags().stream()
            .filter(field -> !field.value().isEmpty() && withTag(headerTags, field.tag()).isEmpty())
            .toList();
    addresses = context.venue().addresses(login, site, context.passwords());
  }

  private static Optional<Field> withTag(List<Field> fields, int tag) {
    return fields.stream().filter(field -> field.tag() == tag).findAny();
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
