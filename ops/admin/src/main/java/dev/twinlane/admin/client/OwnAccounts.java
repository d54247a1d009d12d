package dev.twinlane.admin.client;

import dev.twinlane.api.Ticket;
import dev.twinlane.engine.orders.Accounts;
import dev.twinlane.gateway.OrderSettings;
import dev.twinlane.server.ClusterConfig;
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
    if (names().count() == 1) {
      return List.of();
    }
    Map<Integer, Map<String, Long>> sums = new TreeMap<>();
    for (Accounts.Part part : parts) {
      if (VenueSymbols.venueOf(part.symbolId()) == venue) {
        sums.computeIfAbsent(part.symbolId(), any -> new TreeMap<>())
            .merge(account(part.profile()), part.shares(), Long::sum);
      }
    }
    sums.values().removeIf(accounts -> accounts.values().stream().allMatch(shares -> shares == 0));
    return List.copyOf(sums.keySet());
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
    return settings.profilesOf(strategy, number).stream()
        .map(OrderSettings.Profile::account)
        .reduce("", (earlier, later) -> later.isEmpty() ? earlier : later);
  }

  private int tags(int number) {
    return settings.profilesOf(strategy, number).stream().mapToInt(one -> one.tags().size()).sum();
  }
}
