package dev.twinlane.admin.client;

import dev.twinlane.adapter.FixField;
import dev.twinlane.api.Ticket;
import dev.twinlane.engine.orders.Accounts;
import dev.twinlane.gateway.OrderSettings;
import dev.twinlane.gateway.fix.Tags;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.wire.AccountCode;
import dev.twinlane.wire.ManualEntry;
import dev.twinlane.wire.VenueSymbols;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Which of a strategy's profiles trade in another account than its usual one, at one venue. */
public record OwnAccounts(int venue, OrderSettings settings, String strategy) {
  public static List<OwnAccounts> atEachVenue(ClusterConfig config, String strategy) {
    return config.venues().stream()
        .map(at -> new OwnAccounts(at.number(), at.orders(), strategy))
        .toList();
  }

  /** Returns the symbols that are zero in all, but not known to be in each account. */
  public List<Integer> offsetAmong(List<Accounts.Part> parts) {
    if (names().count() == 1 && parts.stream().map(Accounts.Part::account).distinct().count() < 2) {
      return List.of();
    }
    Map<Integer, Map<Integer, Long>> sums = new TreeMap<>();
    for (Accounts.Part part : parts) {
      if (VenueSymbols.venueOf(part.symbolId()) == venue) {
        sums.computeIfAbsent(part.symbolId(), any -> new TreeMap<>())
            .merge(codeOf(part), part.shares(), Long::sum);
      }
    }
    sums.values().removeIf(accounts -> accounts.values().stream().allMatch(shares -> shares == 0));
    return List.copyOf(sums.keySet());
  }

  private int codeOf(Accounts.Part part) {
    return part.account() != AccountCode.UNKNOWN
        ? part.account()
        : AccountCode.of(account(part.profile()));
  }

  /**
   * Returns each account with the profile under which it is closed. A dialect of the firm's own may
   * write accounts in another way, so it gives none.
   */
  public List<AccountCode> codes() {
    List<AccountCode> all =
        Stream.concat(Stream.of(0), list().stream().map(ManualEntry.Account::closedUnder))
            .distinct()
            .map(profile -> new AccountCode(venue, profile, AccountCode.of(account(profile))))
            .toList();
    boolean readable =
        settings.dialect().equals(OrderSettings.STANDARD.dialect())
            && all.stream().allMatch(one -> one.code() != AccountCode.UNKNOWN);
    return readable ? all : List.of();
  }

  /** Each is closed under its account's profile with the fewest tags, since those may route it. */
  public List<ManualEntry.Account> list() {
    return IntStream.rangeClosed(1, Ticket.MAX_PROFILE)
        .boxed()
        .filter(number -> !account(number).equals(account(0)))
        .sorted(Comparator.comparingInt(this::tags))
        .collect(Collectors.groupingBy(this::account))
        .values()
        .stream()
        .flatMap(same -> same.stream().map(one -> new ManualEntry.Account(venue, one, same.get(0))))
        .toList();
  }

  /** Returns the lowest profile that trades in an account, which is 0 for the usual one. */
  public OptionalInt profileOf(String name) {
    return IntStream.rangeClosed(0, Ticket.MAX_PROFILE)
        .filter(number -> name(number).equals(name))
        .findFirst();
  }

  public Stream<String> names() {
    return IntStream.rangeClosed(0, Ticket.MAX_PROFILE).mapToObj(this::name).distinct();
  }

  /** Orders may name no account, and leave it to the venue. */
  private String name(int number) {
    return account(number).isEmpty() ? "usual" : account(number);
  }

  private String account(int number) {
    List<OrderSettings.Profile> profiles = settings.profilesOf(strategy, number);
    return Stream.concat(
            profiles.stream().map(OrderSettings.Profile::account),
            profiles.stream()
                .flatMap(one -> one.tags().stream())
                .filter(field -> field.tag() == Tags.ACCOUNT)
                .map(FixField::value))
        .reduce("", (earlier, later) -> later.isEmpty() ? earlier : later);
  }

  private int tags(int number) {
    return settings.profilesOf(strategy, number).stream().mapToInt(one -> one.tags().size()).sum();
  }
}
