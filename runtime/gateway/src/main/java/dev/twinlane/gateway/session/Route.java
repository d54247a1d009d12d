package dev.twinlane.gateway.session;

import dev.twinlane.gateway.LoginSettings;
import dev.twinlane.gateway.SessionRules.Field;
import dev.twinlane.io.ByteStream;
import dev.twinlane.io.Site;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** How one site reaches one login, and which of the login's addresses it tries next. */
final class Route {
  /** The standard header's sub IDs and location IDs, and its fields for a third party. */
  private static final Set<Integer> ROUTING_TAGS =
      Set.of(50, 57, 115, 116, 128, 129, 142, 143, 144, 145);

  final String login;
  final String compId;
  final String target;
  final Heartbeats heartbeats;
  final List<Field> logonTags;
  final List<Field> headerTags;

  /** A Logon's tag replaces the header's of the same number, and an empty one leaves that out. */
  final List<Field> logonHeaderTags;

  private final List<ByteStream.Target> addresses;
  private final List<Heartbeats.Door> doors;

  /** How many attempts have got no session that lasted. */
  private int turn;

  Route(SiteContext context, String login, Site site, Heartbeats heartbeats) {
    this.heartbeats = heartbeats;
    LoginSettings settings = context.venue().settingsOf(login);
    this.login = login;
    compId = settings.sender();
    target = settings.target();
    headerTags = settings.at(site).headerTags();
    List<Field> own = settings.logonTags();
    Predicate<Field> isUsual = field -> withTag(headerTags, field.tag()).isPresent();
    logonHeaderTags =
        Stream.concat(
                headerTags.stream().map(usual -> withTag(own, usual.tag()).orElse(usual)),
                own.stream().filter(isUsual.negate().and(Route::isOfTheHeader)))
            .filter(field -> !field.value().isEmpty())
            .toList();
    logonTags =
        own.stream()
            .filter(
                field -> !field.value().isEmpty() && !isUsual.test(field) && !isOfTheHeader(field))
            .toList();
    addresses = context.venue().addresses(login, site, context.passwords());
    doors = addresses.stream().map(any -> new Heartbeats.Door()).toList();
  }

  private static boolean isOfTheHeader(Field field) {
    return ROUTING_TAGS.contains(field.tag());
  }

  private static Optional<Field> withTag(List<Field> fields, int tag) {
    return fields.stream().filter(field -> field.tag() == tag).findAny();
  }

  /** Goes round the configured addresses, and in each round to another that their names have. */
  ByteStream.Target address() {
    return addresses.get(turn % addresses.size()).atTurn(turn / addresses.size());
  }

  /** Returns what is known of heartbeats at the {@link #address}. */
  Heartbeats.Door door() {
    return doors.get(turn % doors.size());
  }

  void onNoSession() {
    turn = Math.max(0, turn + 1);
  }

  /** The first address is the preferred one. */
  void startOver() {
    turn = 0;
  }
}
